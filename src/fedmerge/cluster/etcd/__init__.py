"""The lifecycle of a node's etcd member. See journal/design/etcd-safe-return.md."""
