package org.pullwire;

/**
 * A header of a message.
 *
 * @param name 1 to 64 of a-z, 0-9 and '-'
 * @param value printable ASCII
 * @param mustUnderstand whether a receiver rejects the message unless it knows the name
 */
public record Header(String name, String value, boolean mustUnderstand) {
  public Header(String name, String value) {
    this(name, value, false);
  }

  Options toOptions() {
    return new Options().put("name", name).put("value", value)
        .put("must_understand", mustUnderstand);
  }
}
