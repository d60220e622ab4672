# nginx did not start while one node's name did not resolve

**Found by.** An independent test.

**Symptom.** After a node's DNS record was deleted, a restart of nginx cut off all members.

**Cause.** nginx resolves an upstream's names once, at its start, and exits if one fails. Its `resolve` parameter needs 1.27.3 and a DNS server's address, and ignores /etc/hosts.

**Fix.** `proxy-config nginx` resolves the names and writes IP addresses. It names a node that it omits, and refuses if no name resolves.

**Cost.** A node's new address needs a new configuration instead of a reload, and the names must resolve where the command runs as they do on the proxy.

**Test.** tests/known_issues/test_proxy_config.py.
