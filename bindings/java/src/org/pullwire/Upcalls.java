package org.pullwire;

import java.util.function.Predicate;

/** The methods that a receiver's native threads call. None of them throws. */
class Upcalls {
  final CallbackThread callbacks = new CallbackThread();
  private final Predicate<String> authorizer;

  Upcalls(Predicate<String> authorizer) {
    this.authorizer = authorizer;
  }

  final boolean authorizeSender(byte[] senderName) {
    try {
      return callbacks.callOnCurrentThread(() -> authorizer.test(Utf8.decode(senderName)));
    } catch (Throwable failure) {
      Log.writeFailure("authorize has failed, so the sender is refused", failure);
      return false;
    }
  }
}
