package org.pullwire;

import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** The methods that a consumer's native threads call. */
final class ConsumerUpcalls extends Upcalls {
  /** Completes once the consumer is open. Its first events can come before that. */
  final CompletableFuture<EventDispatcher> events = new CompletableFuture<>();
  private final JdbcDriver driver;
  private final BatchApplier applier;
  private final BiConsumer<Message, PullwireException> failureHandler;

  ConsumerUpcalls(Predicate<String> authorizer, JdbcDriver driver, BatchApplier applier,
      BiConsumer<Message, PullwireException> failureHandler) {
    super(authorizer);
    this.driver = driver;
    this.applier = applier;
    this.failureHandler = failureHandler;
  }

  boolean applyBatch(long transaction, long id, byte[] messages, long status) {
    callbacks.adoptCurrentThread();
    // Without room for the payloads, this throws, and the library blames no message.
    MessageBatch batch =
        new MessageBatch(RecordDecoder.decodeSequence(Message.class, messages), transaction);
    BatchConnection connection = driver.lendConnection(id, Native.hasSessionGuard(transaction));
    try {
      try (connection) {
        applier.apply(connection.getProxy(), batch);
        connection.throwRefusal();
      } finally {
        batch.deactivate();
        driver.endLoan(id);
        if (connection.getStatementError() != null) {
          Native.setStatementError(
              transaction, SqlErrors.encodeError(connection.getStatementError()));
        }
      }
      return true;
    } catch (Throwable failure) {
      if (connection.needsSessionGuard()) {
        Native.requireSessionGuard(transaction, status);
        return false;
      }
      Native.failTransaction(transaction, SqlErrors.encodeError(failure), status);
      if (batch.size() == 1 && !(failure instanceof SQLException)) {
        Log.writeFailure("apply has failed for " + batch.get(0).id(), failure);
      }
      return false;
    }
  }

  boolean handleEvent(byte[] event) {
    events.join().dispatchEvent(RecordDecoder.decodeValue(Event.class, event));
    return true;
  }

  boolean handleFailure(long message, int status, byte[] errorMessage) {
    callbacks.adoptCurrentThread();
    try {
      failureHandler.accept(RecordDecoder.decodeValue(Message.class, Native.encodeMessage(message)),
          new PullwireException(status, errorMessage));
    } catch (Throwable failure) {
      Log.writeFailure("the failure handler has failed", failure);
    }
    return true;
  }
}
