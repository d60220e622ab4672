from fedmerge.membership.records import NodeRecord


def create_records(zones, replicas=None, **fields):
    """Return one active node per entry of ``zones``. Each of ``fields`` has one value per node."""
    return [
        NodeRecord(
            name=f"node{index:02}",
            host=f"host{index}",
            url="",
            peer_url="",
            disk_id="disk",
            zone=zone,
            required_replica_count=replicas,
        ).model_copy(update={name: values[index] for name, values in fields.items()})
        for index, zone in enumerate(zones)
    ]
