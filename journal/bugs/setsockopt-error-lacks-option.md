# A failed `setsockopt` did not name its option

- **Found by:** a review (by a model) of the known limits.
- **Symptom:** On a kernel that lacks an option, opening an endpoint failed with only "setsockopt" and the text of `errno`.
- **Cause:** Several calls shared one error.
- **Fix:** `set_socket_options` takes the options with their names, for UDP and TCP.
- **Test:** `SocketOptions.ErrorNamesTheOption`.
- **Cost:** None.
