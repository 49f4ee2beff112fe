# The alert for a slow application needed a stopped one

- **Found by:** a review (by a model) of the documents.
- **Symptom:** `PullwireApplicationSlow` needed 90% of `memory_budget`. Found by reading; not run against a real receiver.
- **Cause:** The last quarter of the budget is admitted only when the application has settled nothing for 250 ms.
- **Fix:** The alert also fires while a peer is over 5 s behind and limited by the application.
- **Test:** The case for this alert in `tests/command/alerts.yml`.
- **Cost:** None.
