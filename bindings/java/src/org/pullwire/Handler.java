package org.pullwire;

/** A callback of the application. */
@FunctionalInterface
public interface Handler<T> {
  void handle(T value) throws Exception;
}
