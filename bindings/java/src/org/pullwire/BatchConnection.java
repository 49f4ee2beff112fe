package org.pullwire;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Set;

/**
 * The connection that {@code apply} gets. It keeps the application from ending the transaction, and
 * from returning the session to the pool.
 */
final class BatchConnection implements InvocationHandler {
  private static final Set<String> REFUSED_METHODS = Set.of("commit", "rollback", "abort");

  private final java.sql.Connection connection;
  private final MessageBatch batch;

  private BatchConnection(java.sql.Connection connection, MessageBatch batch) {
    this.connection = connection;
    this.batch = batch;
  }

  static java.sql.Connection wrapConnection(java.sql.Connection connection, MessageBatch batch) {
    return (java.sql.Connection) Proxy.newProxyInstance(BatchConnection.class.getClassLoader(),
        new Class<?>[] {java.sql.Connection.class}, new BatchConnection(connection, batch));
  }

  @Override
  public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
    String name = method.getName();
    if (name.equals("close")) {
      return null;
    }
    if (name.equals("equals")) {
      return proxy == arguments[0];
    }
    if (method.getDeclaringClass() != Object.class) {
      batch.checkActive();
    }
    boolean isSavepointRollback = name.equals("rollback") && arguments != null;
    if (REFUSED_METHODS.contains(name) && !isSavepointRollback
        || name.equals("setAutoCommit") && (Boolean) arguments[0]) {
      throw new IllegalStateException(
          "apply must not call " + name + "; the consumer ends the transaction");
    }
    try {
      return method.invoke(connection, arguments);
    } catch (InvocationTargetException error) {
      throw error.getCause();
    }
  }
}
