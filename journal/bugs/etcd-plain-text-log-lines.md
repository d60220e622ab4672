# Open: etcd writes lines that are not JSON to a voter's log

**Found by.** A test of monitoring, and reproduced by stopping a voter with etcd 3.4.

**Symptom.** Lines such as `WARNING: ... grpc: addrConn.createTransport failed to connect`.

**Cause.** etcd inherits the node's standard error, and its gRPC warnings ignore `--logger=zap` and `--log-level=error`.

**Not fixed.** The node could read etcd's output through a pipe and log it. That was not built: a paused node would block
its etcd member once the pipe is full. The documented `jq` command skips these lines.

**Test.** `test_voter_logs_only_json_lines` in tests/cluster/test_logs.py, an expected failure.

**Later.** The node now reads etcd's output through a pipe, and logs each line of plain text as JSON.
