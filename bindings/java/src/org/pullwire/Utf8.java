package org.pullwire;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Converts strings for the native code. */
final class Utf8 {
  private Utf8() {}

  /** Refuses a NUL, at which C would end the string. */
  static byte[] encode(String text, String parameter) {
    if (Objects.requireNonNull(text, parameter).indexOf('\0') >= 0) {
      throw new PullwireException(ErrorCode.INVALID_ARGUMENT, parameter + " contains a NUL");
    }
    return text.getBytes(StandardCharsets.UTF_8);
  }

  static String decode(byte[] bytes) {
    return new String(bytes, StandardCharsets.UTF_8);
  }

  /** Calls {@code getElement} with each index until it returns null. */
  static List<String> decodeAll(IntFunction<byte[]> getElement) {
    return IntStream.iterate(0, index -> index + 1).mapToObj(getElement)
        .takeWhile(Objects::nonNull).map(Utf8::decode).toList();
  }
}
