package org.pullwire;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares the library with the C headers, and checks the jar's metadata. */
class AbiTest {
  private static final Path SOURCES = Path.of(System.getProperty("test.sources"));
  private static final Path NATIVE_SOURCES = SOURCES.resolve("bindings/java/native");
  /** The C fields that no Java option or record has, with the reasons. */
  private static final Map<String, String> OMITTED_FIELDS = Map.of(
      "pullwire_receiver_options.transactional", "only a consumer claims receipts, and sets it");

  private static String readSources(Path... directories) throws IOException {
    StringBuilder text = new StringBuilder();
    for (Path directory : directories) {
      try (Stream<Path> files = Files.list(directory)) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          text.append(Files.readString(file).replaceAll("(?s)/\\*.*?\\*/|//[^\n]*", ""));
        }
      }
    }
    return text.toString();
  }

  private static String readHeaders() throws IOException {
    return readSources(
        SOURCES.resolve("include/pullwire/c"), SOURCES.resolve("stores/include/pullwire"));
  }

  private static List<String> findAll(String pattern, String text) {
    return Pattern.compile(pattern, Pattern.DOTALL).matcher(text).results()
        .map(match -> match.group(1)).toList();
  }

  /** The compiler checks the layout; this finds a field that the header has gained. */
  @Test
  void everyFieldOfEachStructIsConverted() throws IOException {
    String headers = readHeaders();
    String conversions = Files.readString(NATIVE_SOURCES.resolve("structs.cpp"));
    String nativeCode = readSources(NATIVE_SOURCES);
    List<String> structs = findAll("(pullwire_\\w+)& (?:source|target)\\)", conversions);
    assertTrue(structs.size() > 20);
    List<String> missingFields = new ArrayList<>();
    for (String struct : structs) {
      String code = String.join("", findAll(struct + "& (?:source|target)\\)(.*?)\n}", conversions))
          .replaceAll("WRITE_OPTIONAL\\((\\w+)\\)", "$1 has_$1");
      String body = findAll("struct " + struct + " \\{(.*?)\n} " + struct, headers).get(0)
          .replaceAll("(?s)\\{.*?}", "").replaceAll("(?s)\\(\\*(\\w+)\\)\\(.*?\\);", "$1;");
      for (String field : findAll("(\\w+)(?:\\[\\d+])?;", body)) {
        boolean isAssigned = Pattern.compile("(options|converted|driver)\\." + field + " =")
            .matcher(nativeCode).find() && code.contains("READ");
        if (!Pattern.compile("\\b" + field + "\\b").matcher(code).find() && !isAssigned
            && !field.equals("struct_size") && !OMITTED_FIELDS.containsKey(struct + "." + field)) {
          missingFields.add(struct + "." + field);
        }
      }
    }
    assertEquals(List.of(), missingFields, "add them to structs.cpp and to the Java class");
  }

  @Test
  void enumsHaveTheOrderOfTheHeaders() throws IOException {
    String headers = readHeaders();
    Map.of("outcome", Outcome.class, "cancellation", Cancellation.class, "event_kind",
        EventKind.class, "limiter", Limiter.class, "compression", Compression.class,
        "priority", Priority.class)
        .forEach((name, type) -> {
          String body = findAll("enum pullwire_" + name + " \\{(.*?)}", headers).get(0);
          assertFalse(body.contains("="));
          assertEquals(findAll("PULLWIRE_[A-Z]+_(\\w+)", body),
              Stream.of(type.getEnumConstants()).map(Enum::name).toList());
        });
    String statuses = findAll("enum pullwire_status \\{(.*?)}", headers).get(0);
    assertEquals(findAll("PULLWIRE_(\\w+) = [1-9]", statuses), findAll("= ([1-9]\\d*)", statuses)
        .stream().map(value -> ErrorCode.fromStatus(Long.parseLong(value)).name()).toList());
  }

  /** Has the components of StreamId in another order. */
  public record SwappedId(long lowBits, long highBits) {}

  /** Lacks a component of StreamId. */
  public record ShortId(long highBits) {}

  @Test
  void aRecordThatDiffersFromItsStructIsRefused() {
    byte[] bytes = ByteBuffer.allocate(24).order(ByteOrder.nativeOrder())
        .putInt("highBits".hashCode()).putLong(1).putInt("lowBits".hashCode()).putLong(255).array();
    assertEquals("000000000000000100000000000000ff",
        RecordDecoder.decodeValue(StreamId.class, bytes).toString());
    assertThrows(PullwireException.class, () -> RecordDecoder.decodeValue(SwappedId.class, bytes));
    assertThrows(PullwireException.class, () -> RecordDecoder.decodeValue(ShortId.class, bytes));
  }

  @Test
  void anOptionWithoutAFieldIsRefused() {
    Receiver.Builder builder = EndpointCase.buildReceiver();
    builder.options.put("renamed_field", 1);
    EndpointCase.assertFails(ErrorCode.INTERNAL, builder::open);
  }

  @Test
  void theJarIsAModuleWithMavenMetadata() throws IOException {
    var module = java.lang.module.ModuleFinder.of(Path.of(System.getProperty("test.jar")))
        .find("org.pullwire").orElseThrow().descriptor();
    assertFalse(module.isAutomatic());
    String path = "/META-INF/maven/org.pullwire/pullwire/pom.xml";
    try (InputStream pom = Sender.class.getResourceAsStream(path)) {
      assertTrue(Utf8.decode(pom.readAllBytes())
          .contains("<version>" + module.rawVersion().orElseThrow() + "</version>"));
    }
  }
}
