# A listener silently missed notifications after a truncation of the log

Found by a model that tested the import. While a dispatcher was paused the log was truncated. Its listeners stayed
connected without the notifications of the lost versions.

**Cause.** `NotificationStream.onTruncated` only logged a warning.

**Fix.** It reports the last lost version, and each session that listened before it ends with 57P02. No attempt
failed.

**Cost** (reasoned, not measured). A listener also ends if the lost versions had no notification for it.

**Tests.** `history_listener_silently_loses_notifications.py`.
