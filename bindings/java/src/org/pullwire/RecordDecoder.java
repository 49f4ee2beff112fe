package org.pullwire;

import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** Builds records from what the native code has encoded, and checks the name of each field. */
final class RecordDecoder {
  private static final Map<Class<?>, Function<ByteBuffer, ?>> SIMPLE_READERS = Map.ofEntries(
      Map.entry(long.class, ByteBuffer::getLong),
      Map.entry(Long.class, ByteBuffer::getLong),
      Map.entry(int.class, input -> (int) input.getLong()),
      Map.entry(boolean.class, input -> input.getLong() != 0),
      Map.entry(byte[].class, RecordDecoder::readBytes),
      Map.entry(String.class, input -> Utf8.decode(readBytes(input))),
      Map.entry(Duration.class, input -> Duration.ofNanos(input.getLong())),
      Map.entry(Instant.class, input -> Instant.ofEpochSecond(input.getLong(), input.getLong())),
      Map.entry(ErrorCode.class, input -> ErrorCode.fromStatus(input.getLong())),
      Map.entry(OptionalLong.class,
          input -> input.getLong() == 0 ? OptionalLong.empty() : OptionalLong.of(input.getLong())));
  private static final Map<Class<?>, Function<ByteBuffer, ?>> READERS = new ConcurrentHashMap<>();

  private RecordDecoder() {}

  static <T> T decodeValue(Class<T> type, byte[] bytes) {
    ByteBuffer input = wrapBytes(bytes);
    T value = readValue(type, input);
    if (input.hasRemaining()) {
      throw new PullwireException(ErrorCode.INTERNAL, type + " lacks a field of its C struct");
    }
    return value;
  }

  /** Decodes values until the bytes end. */
  static <T> List<T> decodeSequence(Class<T> type, byte[] bytes) {
    List<T> values = new ArrayList<>();
    for (ByteBuffer input = wrapBytes(bytes); input.hasRemaining();) {
      values.add(readValue(type, input));
    }
    return Collections.unmodifiableList(values);
  }

  private static ByteBuffer wrapBytes(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.nativeOrder());
  }

  private static <T> T readValue(Class<T> type, ByteBuffer input) {
    return type.cast(READERS.computeIfAbsent(type, RecordDecoder::createReader).apply(input));
  }

  /** The complement of the size announces an address in place of the bytes. */
  private static byte[] readBytes(ByteBuffer input) {
    long size = input.getLong();
    if (size < 0) {
      return Native.copyBytes(input.getLong(), ~size);
    }
    byte[] bytes = new byte[(int) size];
    input.get(bytes);
    return bytes;
  }

  private static Function<ByteBuffer, ?> createReader(Type type) {
    if (type instanceof ParameterizedType container) {
      Function<ByteBuffer, ?> reader = createReader(container.getActualTypeArguments()[0]);
      if (container.getRawType() == Optional.class) {
        return input -> input.getLong() == 0 ? Optional.empty() : Optional.of(reader.apply(input));
      }
      return input -> {
        Object[] elements = new Object[(int) input.getLong()];
        Arrays.setAll(elements, index -> reader.apply(input));
        return List.of(elements);
      };
    }
    Class<?> plainType = (Class<?>) type;
    if (SIMPLE_READERS.containsKey(plainType)) {
      return SIMPLE_READERS.get(plainType);
    }
    if (plainType.isEnum()) {
      Object[] constants = plainType.getEnumConstants();
      return input -> constants[(int) input.getLong()];
    }
    return createRecordReader(plainType);
  }

  private static Function<ByteBuffer, ?> createRecordReader(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    List<Function<ByteBuffer, ?>> readers = new ArrayList<>();
    Stream.of(components).forEach(field -> readers.add(createReader(field.getGenericType())));
    Constructor<?> constructor = Stream.of(type.getConstructors())
        .filter(candidate -> candidate.getParameterCount() == components.length)
        .findAny().orElseThrow();
    return input -> {
      Object[] arguments = new Object[components.length];
      for (int index = 0; index < components.length; index++) {
        String name = components[index].getName();
        if (input.remaining() < Integer.BYTES || input.getInt() != name.hashCode()) {
          throw new PullwireException(ErrorCode.INTERNAL,
              "the C struct of " + type + " has another field in place of " + name);
        }
        arguments[index] = readers.get(index).apply(input);
      }
      try {
        return constructor.newInstance(arguments);
      } catch (ReflectiveOperationException error) {
        throw new PullwireException(ErrorCode.INTERNAL, "cannot construct " + type, error);
      }
    };
  }
}
