# `auto_explain.log_level` kept an attached replica from serving

Found by a model that retested the accepted settings. With the level `notice`, the agent read the plans as query results, and the
replica stayed `recovering`. The setting is no longer accepted. `ServerConfigurationTest` has the case; it was not run without the
fix, nor was the tester's script run with it.
