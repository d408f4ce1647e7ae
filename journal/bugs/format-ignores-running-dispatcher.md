# A second `format` overlooked a running dispatcher

Found by a model that tested the operator's tools.

**Symptom.** The operator deleted the data of certifier and replica, and ran `format` and `restore`. The dispatcher had kept running, and gave 57P03.

**Cause.** `format` looked for a node with a version, which a dispatcher does not report. The new history has the id of the old one.

**Fix.** Without `--accept-data-loss`, `format` refuses while a dispatcher answers.

**Cost.** The dispatchers of a new cluster must start after `format`, which is the manual's order.

**Test.** `operator_format_ignores_running_dispatcher.py`.
