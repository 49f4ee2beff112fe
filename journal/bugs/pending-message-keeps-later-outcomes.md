# One pending message kept all later replies and rejections in the store

**Found by.** Independent testers (models) of the receiver, of the stores and of the record of requests.

**Symptom.** Behind one unordered message that always failed, the receiver grew by 135 MiB per 100,000 replies, a
consumer's claims slowed to seconds, and about 1 MB of rejections stopped the connection.

**Cause.** The receiver knew what the sender had synced only as one watermark, the oldest pending message.

**Fix.** The connection status also has the index of the outcome log below which the outbox has synced everything. The
receiver maps that to sequences, stops counting those rejections, and after 64 replies or rejections writes the set to
the store, which drops or trims them. That write is the receiver's own, since a claim carries only the watermark.

**Tests.** `HeldMessageTest`.

**Cost.** A trailing field, which earlier releases ignore, and further writes while outcomes complete out of order. With
a sender of an earlier release the fault remains.
