package org.pullwire;

import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import javax.sql.DataSource;

/**
 * Implements pullwire/sql_driver.h on JDBC. The library's threads call these methods, which neither
 * read nor repeat a statement.
 */
final class JdbcDriver {
  private final DataSource dataSource;
  private final ClassLoader classLoader = Thread.currentThread().getContextClassLoader();
  private final Map<Long, java.sql.Connection> connections = new ConcurrentHashMap<>();
  private final Map<Long, Thread> applyThreads = new ConcurrentHashMap<>();

  private interface SqlAction {
    void run(java.sql.Connection connection) throws SQLException;
  }

  JdbcDriver(DataSource dataSource) {
    this.dataSource = Objects.requireNonNull(dataSource, "dataSource");
  }

  /** Returns a native receipt store, which the caller frees. */
  static long openReceiptStore(DataSource dataSource) {
    return Native.openDatabaseStore(new Options().encode(), new JdbcDriver(dataSource));
  }

  /** Until {@link #endLoan}, an abort of the connection interrupts the calling thread. */
  BatchConnection lendConnection(long id, boolean hasSessionGuard) {
    applyThreads.put(id, Thread.currentThread());
    return new BatchConnection(connections.get(id), hasSessionGuard);
  }

  void endLoan(long id) {
    applyThreads.remove(id);
  }

  boolean openConnection(long id, long call) {
    boolean isOpen = runAction(id, call, absent -> {
      connections.put(id, dataSource.getConnection());
      connections.get(id).setAutoCommit(true);
      describeSession(connections.get(id), call);
    });
    if (!isOpen && connections.containsKey(id)) {
      closeConnection(id);
    }
    return isOpen;
  }

  boolean executeScript(long id, byte[] script, long call) {
    return runAction(id, call, connection -> {
      try (Statement statement = connection.createStatement()) {
        statement.setEscapeProcessing(false);
        statement.execute(Utf8.decode(script));
        reportWarnings(statement.getWarnings(), call);
      }
    });
  }

  boolean runQuery(long id, byte[] text, byte[] parameters, long call) {
    return runAction(id, call, connection -> {
      try (PreparedStatement statement = connection.prepareStatement(Utf8.decode(text))) {
        List<String> values = RecordDecoder.decodeSequence(String.class, parameters);
        for (int index = 0; index < values.size(); index++) {
          statement.setString(index + 1, values.get(index));
        }
        try (ResultSet rows = statement.executeQuery()) {
          rows.next();
          Native.setSqlResult(call, Objects.requireNonNull(rows.getBytes(1), "the result"));
        }
      }
    });
  }

  boolean beginTransaction(long id, long call) {
    return runAction(id, call, connection -> connection.setAutoCommit(false));
  }

  boolean commitTransaction(long id, long call) {
    return endTransaction(id, call, connection -> {
      connection.clearWarnings();
      connection.commit();
      reportWarnings(connection.getWarnings(), call);
    });
  }

  boolean rollBackTransaction(long id, long call) {
    return endTransaction(id, call, java.sql.Connection::rollback);
  }

  boolean abortConnection(long id) {
    applyThreads.computeIfPresent(id, (key, thread) -> {
      thread.interrupt();
      return null;
    });
    return runAction(id, 0, connection -> connection.abort(Runnable::run));
  }

  /** The abort keeps a pool from using the session again, and may make its close fail. */
  boolean closeConnection(long id) {
    abortConnection(id);
    runAction(id, 0, java.sql.Connection::close);
    connections.remove(id);
    return true;
  }

  /** pgjdbc has these two getters. With a threshold of 0, it keeps no statement prepared. */
  private static void describeSession(java.sql.Connection connection, long call) {
    Object session;
    try {
      session = connection.unwrap(java.sql.Connection.class);
    } catch (SQLException error) {
      session = connection;
    }
    Native.setSqlSession(call,
        SqlErrors.callGetter(session, "getBackendPID") instanceof Integer id ? id : 0,
        !Objects.equals(SqlErrors.callGetter(session, "getPrepareThreshold"), 0));
  }

  /** Returns to auto-commit mode also if {@code end} fails, and reports the first error. */
  private boolean endTransaction(long id, long call, SqlAction end) {
    boolean hasEnded = runAction(id, call, end);
    return runAction(id, hasEnded ? call : 0, connection -> connection.setAutoCommit(true))
        && hasEnded;
  }

  /** {@code call} takes the error, unless it is 0. */
  private boolean runAction(long id, long call, SqlAction action) {
    try {
      Threads.provideClassLoader(classLoader);
      action.run(connections.get(id));
      return true;
    } catch (Throwable failure) {
      if (call != 0) {
        Native.setSqlError(call, SqlErrors.encodeError(failure));
      }
      return false;
    }
  }

  private static void reportWarnings(SQLWarning first, long call) {
    for (SQLWarning warning = first; warning != null; warning = warning.getNextWarning()) {
      Native.addSqlWarning(call, SqlErrors.encodeError(warning));
    }
  }
}
