# Every account could read the certifier's logs

Found by a model that tested the guards.

**Symptom.** Under umask 022, the writeset log and the Raft log had mode 0644 in directories of mode 0755. They hold all rows and
the password verifiers.

**Cause.** Only the systemd unit set a umask, and only the secrets, backups and PostgreSQL's own directory got explicit modes.

**Fix.** Every node sets mode 0700 on its data directory at each start, which also covers existing directories, embedded replicas and
rebuild images. A local cluster does the same for its logs.

**Rejected.** A umask in the launcher: it would leave existing files readable, and miss a node that is started without the launcher.

**Cost.** The node's user must own its data directory. An attached server must run as that user, as the manual already required. Two
test helpers ran the node as root and the server as `postgres`, and now give the directory to the latter.

**Test.** `test_data_directory_is_world_readable.py`.
