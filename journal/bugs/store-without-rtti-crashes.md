# A receipt store without RTTI crashed the receiver

**Found by** an independent tester (a model) of the ABI fix.

**Symptom.** An aggregator with its own `ReceiptStore`, compiled with `-fno-rtti`, got SIGSEGV when it opened its receiver.

**Cause.** The library finds its own stores' internal interfaces with `dynamic_cast`, which dereferences the vtable's null `type_info`.

**Fix.** `cast_application_object` checks that entry first, in all three places. A virtual method would have changed the ABI, and a
registry of the library's objects would have added a lock to each write.

**Test.** `StoreWithoutRtti.AReceiverDeliversWithIt`. It is not built with UBSan, which reports every call to such a class.

**Cost.** The check depends on the Itanium C++ ABI, as the shared library does.
