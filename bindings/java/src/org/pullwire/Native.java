package org.pullwire;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;

/**
 * The functions of the native library, which the jar contains. A long is a pointer or a number, and
 * a byte array is UTF-8, encoded {@link Options}, or input for {@link RecordDecoder}.
 */
final class Native {
  static {
    loadLibrary();
    Log.startForwarding();
  }

  private Native() {}

  private static void loadLibrary() {
    String platform = System.getProperty("os.name").toLowerCase(Locale.ROOT) + "-"
        + System.getProperty("os.arch");
    try (InputStream library = Native.class.getResourceAsStream(platform + "/libpullwire_jni.so")) {
      if (library == null) {
        throw new UnsatisfiedLinkError("the pullwire jar has no native library for " + platform);
      }
      // Only its owner can write to the directory.
      Path directory = Files.createTempDirectory("pullwire").toAbsolutePath();
      Path path = directory.resolve("libpullwire_jni.so");
      try {
        Files.copy(library, path);
        System.load(path.toString());
      } finally {
        Files.deleteIfExists(path);
        Files.delete(directory);
      }
    } catch (IOException error) {
      throw new UncheckedIOException("cannot extract the native library to java.io.tmpdir", error);
    }
  }

  // endpoint.cpp
  static native void waitForLogLine();
  static native byte[] takeLogLine();
  static native long createContext(Object callbacks, byte[] keyLogPath, long maxMetricPeers);
  static native void freeContext(long context);
  static native void forgetEvents(long context);
  static native byte[] copyBytes(long address, long size);
  static native void waitUntilReadable(int descriptor, int timeoutMilliseconds);
  static native long loadCredentials(byte[] certificate, byte[] privateKey, byte[] authority,
      byte[] revocationList, byte[] passphrase);
  static native long parseCredentials(byte[] certificate, byte[] privateKey, byte[] authority,
      byte[] revocationList, byte[] passphrase);
  static native byte[] getCredentialsName(long credentials);
  static native void freeCredentials(long credentials);

  // sender.cpp
  static native long openSender(byte[] options, long context);
  static native long connectReceiver(long sender, byte[] options);
  static native long connectGroup(long sender, byte[] options);
  static native byte[] getRecoveredName(long sender, long index);
  static native byte[] readOutbox(long sender, byte[] name, long firstSequence);
  static native void removeFromOutbox(long sender, byte[] name, long endSequence, long timeout);
  static native void cancelMessage(long sender, long[] id, long timeout);
  static native void abortUnstoredMessage(long sender, long highBits, long lowBits, long sequence);
  static native int getSenderDescriptor(long sender);
  static native byte[] pollSenderEvents(long sender, long context);
  static native void acknowledgeReports(long sender);
  static native void addUplink(long sender, byte[] uplink);
  static native void removeUplink(long sender, byte[] uplink);
  static native void setSenderCredentials(long sender, long credentials);
  static native byte[] getSenderStatistics(long sender);
  static native byte[] getSenderMetrics(long sender, long context);
  static native void closeSender(long sender, long timeout);
  static native void freeSender(long sender);
  static native long beginSenderFlush(long sender);
  static native long beginConnectionFlush(long connection);
  static native long beginGroupFlush(long group);
  static native boolean pollFlush(long flush);
  static native void freeFlush(long flush);
  static native boolean sendOnConnection(long connection, byte[] payload, long tag, boolean hasKey,
      long key, byte[] rareOptions, Object id);
  static native boolean reserveTag(long connection, long tag);
  static native void releaseTag(long connection, long tag);
  static native void announceMessage(long connection, long size, long delay);
  static native void setInputBacklog(long connection, long messageCount, long byteCount, long age);
  static native int getConnectionIndex(long connection);
  static native byte[] getRecoveredState(long connection);
  static native boolean sendOnGroup(long group, byte[] payload, long tag, boolean hasKey, long key,
      byte[] rareOptions, Object id);
  static native long getGroupConnection(long group, long index);
  static native long[] getLastStoredTag(long group);
  static native long[] getLastHighPriorityTag(long group);
  static native long getMemberIndex(long group, long key);

  // completion_queue.cpp
  static native long createCompletionQueue();
  static native long freeCompletionQueue(long queue);
  static native long pollCompletions(long queue, long sender);
  static native long requeueFailedCompletions(long queue);
  static native byte[] peekCompletions(long queue, int count);
  static native void finishCompletions(long queue, int count, boolean areHandled);

  // receiver.cpp
  static native long openReceiptStore(byte[] directory);
  static native void freeReceiptStore(long store);
  static native long openReceiver(byte[] options, long context, boolean hasAuthorizer);
  static native byte[] getAddress(long receiver, long index);
  static native Object receiveBatch(long receiver, long timeout, int maxCount);
  static native byte[] pollReceiverEvents(long receiver, long context);
  static native void acknowledgeLostReceipts(long receiver, byte[] senderName);
  static native void acknowledgeOutboxBehind(long receiver, byte[] senderName);
  static native void disconnectSender(long receiver, byte[] senderName);
  static native void setSenderPolicy(long receiver, byte[] senderName, byte[] policy);
  static native void setLinkRate(long receiver, long linkRate);
  static native void setMemoryBudget(long receiver, long memoryBudget);
  static native void pauseReceiver(long receiver);
  static native void resumeReceiver(long receiver);
  static native void setReceiverCredentials(long receiver, long credentials);
  static native byte[] getReceiverStatistics(long receiver, boolean includesConnections);
  static native byte[] getReceiverMetrics(long receiver, long context);
  static native void closeReceiver(long receiver, long timeout);
  static native void freeReceiver(long receiver);
  static native byte[] encodeMessage(long message);
  static native boolean isMessageExpired(long message);
  static native void consumeMessage(long message);
  static native void consumeMessages(long[] messages);
  static native void consumeWithReply(long message, byte[] reply);
  static native void rejectMessage(long message, int code, byte[] reason);
  static native void releaseMessage(long message);
  static native void releaseMessageAfter(long message, long delay);

  // consumer.cpp
  static native long openConsumer(byte[] receiverOptions, byte[] consumerOptions,
      byte[] driverOptions, Object driver, long context, boolean hasAuthorizer);
  static native long getConsumerReceiver(long consumer);
  static native void closeConsumer(long consumer, long timeout);
  static native void freeConsumer(long consumer);
  static native void failTransaction(long transaction, byte[] error, long status);
  static native boolean hasSessionGuard(long transaction);
  static native void requireSessionGuard(long transaction, long status);
  static native void setStatementError(long transaction, byte[] error);
  static native void rejectInTransaction(long transaction, int index, int code, byte[] reason);
  static native void setReply(long transaction, int index, byte[] reply);

  // jdbc_driver.cpp
  static native long openDatabaseStore(byte[] driverOptions, Object driver);
  static native void setSqlResult(long call, byte[] result);
  static native void setSqlError(long call, byte[] error);
  static native void addSqlWarning(long call, byte[] warning);
  static native void setSqlSession(long call, long processId, boolean keepsStatements);
  static native boolean hasTransactionEnd(byte[] text);

  // fleet.cpp
  static native byte[] listMembers(long store);
  static native void addMember(long store, byte[] groupName, byte[] member, int weight);
  static native void drainMember(long store, byte[] groupName, byte[] memberName);
  static native void removeMember(long store, byte[] groupName, byte[] memberName);
  static native byte[] listGateways(long store);
  static native long forgetGateway(long store, byte[] senderName, byte[] outboxName);
}
