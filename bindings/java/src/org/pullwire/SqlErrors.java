package org.pullwire;

import java.sql.SQLException;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Converts exceptions to the error reports from which the library decides what is at fault. */
final class SqlErrors {
  /** The C fields, and the getters of pgjdbc's ServerErrorMessage. */
  private static final Map<String, String> SERVER_FIELDS = Map.of(
      "detail", "getDetail", "schema_name", "getSchema", "table_name", "getTable",
      "constraint_name", "getConstraint", "source_file", "getFile",
      "source_function", "getRoutine");
  /** Bounds the search in a chain of causes that has a cycle. */
  private static final int MAX_CAUSE_COUNT = 100;
  private static final String IN_FAILED_TRANSACTION = "25P02";

  private SqlErrors() {}

  /** Returns whether the server has reported the error, and not because of an earlier one. */
  static boolean isStatementError(SQLException error) {
    SQLException source = findInnermostSqlException(error);
    return callGetter(source, "getServerErrorMessage") != null
        && !IN_FAILED_TRANSACTION.equals(source.getSQLState());
  }

  static byte[] encodeError(Throwable failure) {
    Options error = new Options();
    SQLException source = findInnermostSqlException(failure);
    putText(error, "message", source == null ? failure.toString() : source.getMessage());
    if (source != null) {
      putText(error, "sqlstate", source.getSQLState());
      Object report = callGetter(source, "getServerErrorMessage");
      SERVER_FIELDS.forEach((field, getter) -> putText(error, field, callGetter(report, getter)));
    }
    return error.encode();
  }

  /** A batch's exception has the server's as its cause, and its own message has the payloads. */
  private static SQLException findInnermostSqlException(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause).limit(MAX_CAUSE_COUNT)
        .filter(cause -> cause instanceof SQLException error && error.getSQLState() != null)
        .map(SQLException.class::cast).reduce((outer, inner) -> inner).orElse(null);
  }

  /** Returns null if {@code object} is null or lacks the method. The jar depends on no driver. */
  static Object callGetter(Object object, String name) {
    try {
      return object == null ? null : object.getClass().getMethod(name).invoke(object);
    } catch (ReflectiveOperationException error) {
      return null;
    }
  }

  private static void putText(Options error, String field, Object value) {
    if (value != null) {
      error.put(field, value.toString().replace('\0', ' '));
    }
  }
}
