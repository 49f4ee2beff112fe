# A member that was behind its sockets stopped granting

- **Found by** an independent tester (a model) of overloads.
- **Symptom.** Members that were short of CPU confirmed 1 to 25% of their load. Their link estimate fell from 1,000 MB/s to 0.2.
- **Cause.** The link controller withheld grants for any wait in the sockets, also one that polls and attaches caused. Each cut lowered the delivery rate, which caused the next.
- **Fix.** The wait counts only while data is a quarter of the packets. [The decision](../socket-wait.md) has the options that failed.
- **Test.** `LinkControllerTest.SocketWaitThatOtherPacketsCauseDoesNotStarveData`.
- **Cost.** One counter for each packet. A socket that other packets nearly fill can now overflow.
