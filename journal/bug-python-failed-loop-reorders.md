# A Python loop reorders messages after a caught exception (open)

**Found by** an independent tester (a model) who followed up other testers' leads.

**Symptom.** Inside `try` and `except`, the loop that the manual showed committed 2, 3, 4, 5, 1.

**Cause.** The exception releases the rest of the batch, but the loop variable keeps the failed message until a later one
replaces it.

**One attempt failed, and was undone.** The next receive released the messages of a failed loop if their reference count
suggested that only the loop had them. An independent tester (a model) of that change showed that it also released a batch
in a retry list, and a message that a worker thread was committing. The library cannot tell a forgotten reference from one
that the application will use.

**What changed.** The manual's loop releases its unsettled messages. A program with the former loop still has the fault,
which `tests/known_issues` shows.
