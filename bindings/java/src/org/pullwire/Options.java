package org.pullwire;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;

/** A value for an input struct of the C ABI. Its children have the names of the struct's fields. */
final class Options {
  private final long integer;
  private final byte[] text;
  private final Map<String, Options> children = new LinkedHashMap<>();

  Options() {
    this(0, new byte[0]);
  }

  private Options(long integer, byte[] text) {
    this.integer = integer;
    this.text = text;
  }

  /** Refuses a negative value, which C would read as a huge one. */
  static long checkCount(long value, String parameter) {
    if (value < 0) {
      throw new PullwireException(
          ErrorCode.INVALID_ARGUMENT, parameter + " is " + value + "; expected at least 0");
    }
    return value;
  }

  Options put(String name, long value) {
    children.put(name, new Options(value, new byte[0]));
    return this;
  }

  Options put(String name, boolean value) {
    return put(name, value ? 1 : 0);
  }

  Options put(String name, String value) {
    children.put(name, new Options(0, Utf8.encode(value, name)));
    return this;
  }

  Options append(String name, Options element) {
    Map<String, Options> elements = children.computeIfAbsent(name, key -> new Options()).children;
    elements.put(name + elements.size(), element);
    return this;
  }

  Options appendAll(String name, String... values) {
    for (String value : values) {
      append(name, new Options(0, Utf8.encode(value, name)));
    }
    return this;
  }

  byte[] encode() {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    writeNode("", output);
    return output.toByteArray();
  }

  private void writeNode(String name, ByteArrayOutputStream output) {
    output.writeBytes(ByteBuffer.allocate(4 * Long.BYTES + name.length() + text.length)
        .order(ByteOrder.nativeOrder())
        .putLong(name.length()).put(name.getBytes(StandardCharsets.US_ASCII))
        .putLong(integer).putLong(text.length).put(text).putLong(children.size()).array());
    children.forEach((childName, child) -> child.writeNode(childName, output));
  }
}
