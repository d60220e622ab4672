from fedmerge.membership.slow_links import LinkMeasurement, find_slow_nodes


def create_measurement(probe_rate, **waiting_rates):
    return LinkMeasurement(
        probe_rate=probe_rate, transfer_rates=waiting_rates, waiting_names=frozenset(waiting_rates)
    )


def find_among(*measurements):
    return find_slow_nodes(dict(zip("abcd", measurements, strict=False)))


FAST = create_measurement(200e6)


def test_slow_transfer_is_attributed_to_the_end_whose_probes_are_slow():
    assert find_among(create_measurement(200e6, b=2e6), create_measurement(1e6), FAST) == {"b"}
    assert find_among(create_measurement(1e6, b=2e6), FAST, FAST) == {"a"}


def test_node_whose_probes_time_out_is_slow_without_any_transfer():
    assert find_among(FAST, FAST, create_measurement(0.0)) == {"c"}


def test_full_link_is_not_slow():
    readers = [create_measurement(200e6, c=10e6)] * 2
    assert find_among(*readers, create_measurement(0.0)) == set()


def test_distant_node_that_delays_no_transfer_is_not_slow():
    assert find_among(FAST, FAST, create_measurement(2e6)) == set()


def test_no_node_is_slow_if_most_links_are():
    assert find_among(FAST, create_measurement(0.0, a=1e4), create_measurement(0.0, a=1e5)) == set()
