package org.pullwire;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.RandomAccess;

/**
 * An unmodifiable list of deliveries. Use it in a try-with-resources statement: later messages
 * overtake one that is neither settled nor released.
 */
public final class DeliveryBatch extends AbstractList<Delivery>
    implements AutoCloseable, RandomAccess {
  private final Delivery[] deliveries;

  /** Takes ownership of the native messages, also if the heap has no room for their payloads. */
  DeliveryBatch(long[] pointers) {
    deliveries = new Delivery[pointers.length];
    try {
      Arrays.setAll(deliveries, index -> new Delivery(
          RecordDecoder.decodeValue(Message.class, Native.encodeMessage(pointers[index])),
          pointers[index]));
    } catch (Throwable failure) {
      for (int index = 0; index < pointers.length; index++) {
        if (deliveries[index] == null) {
          Native.releaseMessage(pointers[index]);
        } else {
          deliveries[index].close();
        }
      }
      throw failure;
    }
  }

  @Override
  public Delivery get(int index) {
    return deliveries[index];
  }

  @Override
  public int size() {
    return deliveries.length;
  }

  /** Consumes each unsettled message, with less locking than single calls. */
  public void consumeAll() {
    Native.consumeMessages(stream().mapToLong(Delivery::takePointerIfUnsettled)
        .filter(pointer -> pointer != 0).toArray());
  }

  /** Releases each unsettled message. It never consumes one. */
  @Override
  public void close() {
    forEach(Delivery::close);
  }
}
