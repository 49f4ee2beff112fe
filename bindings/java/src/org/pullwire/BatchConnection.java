package org.pullwire;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/**
 * Guards the connection that {@code apply} gets, and its statements. It keeps the application from
 * ending the transaction, from returning the session to the pool, and from writing after the call.
 */
final class BatchConnection implements AutoCloseable {
  private static final Set<String> REFUSED_METHODS = Set.of("commit", "rollback", "abort");
  /** The methods whose first argument is SQL text, if it is a string. */
  private static final Set<String> SQL_METHODS = Set.of("prepareStatement", "prepareCall",
      "addBatch", "execute", "executeQuery", "executeUpdate", "executeLargeUpdate");
  private static final String INVALID_TRANSACTION_TERMINATION = "2D000";

  private final java.sql.Connection connection;
  private final java.sql.Connection proxy;
  private final Set<Statement> openStatements = ConcurrentHashMap.newKeySet();
  /** Each call that reaches the server holds the read lock. */
  private final ReadWriteLock callLock = new ReentrantReadWriteLock();
  private volatile boolean isClosed;
  /** The exception of the latest attempt to end the transaction. */
  private volatile Exception refusal;
  /** The latest error of the server, except that the transaction is aborted. */
  private volatile SQLException statementError;
  /** See pullwire_transaction_has_session_guard. */
  private final boolean hasSessionGuard;
  private volatile boolean needsSessionGuard;

  BatchConnection(java.sql.Connection connection, boolean hasSessionGuard) {
    this.connection = connection;
    this.hasSessionGuard = hasSessionGuard;
    proxy = createProxy(java.sql.Connection.class, this::callConnection);
  }

  java.sql.Connection getProxy() {
    return proxy;
  }

  /** Returns whether {@code unwrap} was refused for the lack of a guard. */
  boolean needsSessionGuard() {
    return needsSessionGuard;
  }

  /** Returns null if no statement has failed. */
  SQLException getStatementError() {
    return statementError;
  }

  /** Fails an {@code apply} that has tried to end its transaction, and caught the exception. */
  void throwRefusal() throws Exception {
    if (refusal != null) {
      throw refusal;
    }
  }

  /** Waits for the calls of the application's other threads, and refuses all later ones. */
  @Override
  public void close() throws SQLException {
    isClosed = true;
    callLock.writeLock().lock();
    callLock.writeLock().unlock();
    // A pool would keep them until the consumer closes the connection.
    for (Statement statement : openStatements) {
      statement.close();
    }
  }

  private <T> T createProxy(Class<T> type, InvocationHandler handler) {
    InvocationHandler guard = (self, method, arguments) -> {
      String name = method.getName();
      if (name.equals("equals")) {
        return self == arguments[0];
      }
      if (name.equals("getConnection")) {
        return proxy;
      }
      if (name.equals("unwrap") && ((Class<?>) arguments[0]).isInstance(self)) {
        return self;
      }
      if (name.equals("unwrap") && !hasSessionGuard) {
        needsSessionGuard = true;
        refusal = new SQLException("the session needs a guard first; the worker repeats its batch");
        throw refusal;
      }
      if (SQL_METHODS.contains(name) && arguments != null && arguments[0] instanceof String text
          && Native.hasTransactionEnd(text.getBytes(StandardCharsets.UTF_8))) {
        refusal = new SQLException(
            "apply must not end its transaction", INVALID_TRANSACTION_TERMINATION);
        throw refusal;
      }
      return handler.invoke(self, method, arguments);
    };
    return type.cast(Proxy.newProxyInstance(
        BatchConnection.class.getClassLoader(), new Class<?>[] {type}, guard));
  }

  private Object callConnection(Object self, Method method, Object[] arguments) throws Throwable {
    String name = method.getName();
    if (name.equals("close")) {
      return null;
    }
    if (method.getDeclaringClass() == Object.class) {
      return forwardCall(connection, method, arguments);
    }
    boolean isSavepointRollback = name.equals("rollback") && arguments != null;
    if (REFUSED_METHODS.contains(name) && !isSavepointRollback
        || name.equals("setAutoCommit") && (Boolean) arguments[0]) {
      refusal = new IllegalStateException(
          "apply must not call " + name + "; the consumer ends the transaction");
      throw refusal;
    }
    Object result = forwardCallIfOpen(connection, method, arguments);
    if (result instanceof Statement statement) {
      openStatements.add(statement);
      return createProxy(method.getReturnType(),
          (guarded, called, values) ->
              observeRows(guarded, callStatement(statement, called, values)));
    }
    if (result instanceof DatabaseMetaData) {
      return createProxy(DatabaseMetaData.class,
          (ignored, called, values) -> forwardCallIfOpen(result, called, values));
    }
    return result;
  }

  private Object callStatement(Statement statement, Method method, Object[] arguments)
      throws Throwable {
    String name = method.getName();
    if (name.startsWith("execute")) {
      return forwardCallIfOpen(statement, method, arguments);
    }
    if (name.equals("close")) {
      openStatements.remove(statement);
    }
    return forwardCall(statement, method, arguments);
  }

  /** With a fetch size, a query can fail while its rows are read. */
  private Object observeRows(Object guardedStatement, Object result) {
    if (!(result instanceof ResultSet)) {
      return result;
    }
    return createProxy(ResultSet.class, (ignored, method, arguments) ->
        method.getName().equals("getStatement")
            ? guardedStatement : forwardCall(result, method, arguments));
  }

  private Object forwardCallIfOpen(Object target, Method method, Object[] arguments)
      throws Throwable {
    callLock.readLock().lock();
    try {
      if (isClosed) {
        throw new IllegalStateException(
            "the connection and its statements are valid only during apply");
      }
      return forwardCall(target, method, arguments);
    } finally {
      callLock.readLock().unlock();
    }
  }

  private Object forwardCall(Object target, Method method, Object[] arguments) throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException error) {
      if (error.getCause() instanceof SQLException cause && SqlErrors.isStatementError(cause)) {
        statementError = cause;
      }
      throw error.getCause();
    }
  }
}
