# Resuming a trial restore from a program turned the webhooks on

**Found by:** the developer who fixed it for the command.

**How it showed:** `resume` without `without_webhooks` gave the trial's watches the real receivers.

**Cause:** Only the command remembered the option, and both libraries always send `false`.

**Fix:** The server keeps it until a request has `with_webhooks`.

**Test:** `RestoreEndpointsTest`.

**Cost:** A program that means to turn them on must say so.
