package org.pullwire;

import java.util.AbstractList;
import java.util.RandomAccess;

/**
 * An unmodifiable list of deliveries. Use it in a try-with-resources statement: later messages
 * overtake one that is neither settled nor released.
 */
public final class DeliveryBatch extends AbstractList<Delivery>
    implements AutoCloseable, RandomAccess {
  private final Delivery[] deliveries;

  private DeliveryBatch(Delivery[] deliveries) {
    this.deliveries = deliveries;
  }

  /** Takes ownership of the native messages, also if the heap has no room for their payloads. */
  static DeliveryBatch wrapMessages(long[] pointers) {
    Delivery[] deliveries = null;
    int count = 0;
    try {
      for (deliveries = new Delivery[pointers.length]; count < pointers.length; count++) {
        deliveries[count] = new Delivery(
            RecordDecoder.decodeValue(Message.class, Native.encodeMessage(pointers[count])),
            pointers[count]);
      }
      return new DeliveryBatch(deliveries);
    } catch (Throwable failure) {
      for (int index = 0; index < pointers.length; index++) {
        if (index < count) {
          deliveries[index].close();
        } else {
          Native.releaseMessage(pointers[index]);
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
    long[] pointers = new long[deliveries.length];
    for (int index = 0; index < pointers.length; index++) {
      pointers[index] = deliveries[index].takePointerIfUnsettled();
    }
    Native.consumeMessages(pointers);
  }

  /** Releases each unsettled message. It never consumes one. */
  @Override
  public void close() {
    for (Delivery delivery : deliveries) {
      delivery.close();
    }
  }
}
