package org.pullwire;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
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

  private final java.sql.Connection connection;
  private final java.sql.Connection proxy;
  private final Set<Statement> openStatements = ConcurrentHashMap.newKeySet();
  /** Each call that reaches the server holds the read lock. */
  private final ReadWriteLock callLock = new ReentrantReadWriteLock();
  private volatile boolean isClosed;

  BatchConnection(java.sql.Connection connection) {
    this.connection = connection;
    proxy = createProxy(java.sql.Connection.class, this::callConnection);
  }

  java.sql.Connection getProxy() {
    return proxy;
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

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(BatchConnection.class.getClassLoader(),
        new Class<?>[] {type}, (self, method, arguments) -> method.getName().equals("equals")
            ? (Object) (self == arguments[0]) : handler.invoke(self, method, arguments)));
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
      throw new IllegalStateException(
          "apply must not call " + name + "; the consumer ends the transaction");
    }
    Object result = forwardCallIfOpen(connection, method, arguments);
    if (result instanceof Statement statement) {
      openStatements.add(statement);
      return createProxy(method.getReturnType(),
          (ignored, called, values) -> callStatement(statement, called, values));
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
    return name.equals("getConnection") ? proxy : forwardCall(statement, method, arguments);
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

  private static Object forwardCall(Object target, Method method, Object[] arguments)
      throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException error) {
      throw error.getCause();
    }
  }
}
