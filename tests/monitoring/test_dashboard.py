"""The dashboard in Chromium, on a real cluster."""

import pytest
from selenium.common.exceptions import JavascriptException

from fedmerge.client import OperatorClient
from tests.api.federation import Federation
from tests.support.browser import open_browser
from tests.support.waiting import wait_until

MARKUP = '<img src=x onerror="document.title=1"><script>document.title=1</script>&amp;'


@pytest.fixture
def cluster(start_cluster):
    return start_cluster()


@pytest.fixture
def browser(cluster):
    with open_browser(cluster) as opened:
        yield opened


def test_only_the_operator_token_shows_data_until_sign_out(cluster, browser, tmp_path):
    federation = Federation(cluster, tmp_path)
    browser.submit_token(federation.members["a"].credentials.token)
    browser.wait_for_text("#error", "not the operator's")
    assert federation.name not in browser.driver.page_source

    token = federation.operator.credentials.token
    browser.sign_in(token)
    browser.driver.refresh()
    browser.wait_for_text("#round", "The quorum needs 2 more uploads.")
    assert browser.list_texts("#error") == []
    assert token not in browser.driver.current_url + browser.driver.page_source
    assert browser.driver.get_cookies() == []

    browser.find_element("#sign-out").click()
    browser.wait_for_text("#sign-in", "Sign in")
    assert federation.name not in browser.driver.page_source
    assert browser.driver.execute_script("return sessionStorage.length + localStorage.length") == 0


def test_page_follows_rounds_and_shows_a_reason_with_markup_as_text(cluster, browser, tmp_path):
    federation = Federation(cluster, tmp_path)
    browser.sign_in(federation.operator.credentials.token)
    browser.wait_for_text("#objective-plot", "No round has been merged yet.")
    for version, own_scores in (1, (0.4, 0.4, 0.4)), (2, (0.4, 0.6, 0.7)):
        federation.publish_round(10 * version)
        for member, score in zip(federation.members.values(), own_scores, strict=True):
            member.report_evaluation(version, 0.5, score)
    federation.upload("ab", 30, 2)
    federation.operator.reject_input("b", MARKUP, round_number=3)
    federation.operator.change_round(deadline_seconds=0.001, round_number=3)

    browser.wait_for_text("#round .badge", "Delayed")
    assert [browser.list_texts(f"#members .{state}") for state in ("accepted", "rejected", "missing")] == [
        ["a"],
        ["b"],
        ["c"],
    ]
    assert browser.list_texts("#rejections td")[2].endswith(MARKUP)
    assert browser.list_texts("#rejections :is(img, script)") == []
    assert {"round_delayed", "gain_share_falling"} <= set(browser.list_texts("#alerts code"))
    assert browser.list_texts("figcaption strong")[:2] == ["50.0%", "33.3%"]
    point_counts = [
        len(browser.list_texts(f"#{name}-plot circle")) for name in ("score", "gain", "objective")
    ]
    assert point_counts == [4, 2, 4]
    first_y, second_y = browser.driver.execute_script(
        "return [...document.querySelectorAll('#gain-plot circle')].map((point) => point.cy.baseVal.value)"
    )
    assert first_y < second_y

    federation.operator.roll_back(1, round_number=3)
    browser.wait_for_text("#versions", "Restores v1")
    assert browser.list_errors() == []
    with pytest.raises(JavascriptException, match="TrustedHTML"):
        browser.driver.execute_script("document.body.innerHTML = arguments[0]", MARKUP)


def test_one_of_1000_members_can_be_found_and_the_page_fits_a_phone(cluster, browser, tmp_path):
    small = Federation(cluster, tmp_path)
    names = ["x" * 64, *(f"chain-{index:03}" for index in range(999))]
    small.operator.create_federation("large", small.spec, names, 800, 3600, tmp_path / "large")
    browser.sign_in(small.operator.credentials.token)
    browser.find_element("#federation").send_keys("large")
    browser.wait_for_text("#member-legend", "1,000 missing")
    for width in (420, 1024):
        browser.set_viewport(width)
        assert browser.driver.execute_script("return document.documentElement.scrollWidth") <= width

    browser.find_element("#member-filter").send_keys("N-734")
    wait_until(lambda: browser.list_texts("#members li") == ["chain-734"])
    assert browser.list_errors() == []


def test_page_shows_a_lost_node_marks_stale_data_and_recovers(cluster, browser):
    token = OperatorClient(cluster.operator_config_path).credentials.token
    browser.sign_in(token)
    browser.wait_for_text("#no-federation", "No federation exists yet.")
    serving_name, lost_name, _ = cluster.nodes
    cluster.kill(lost_name)
    browser.wait_for_text("#alerts", f"node_unreachable{lost_name}")
    cluster.kill(serving_name)
    browser.wait_for_text("#error", "out of date")
    cluster.restart(serving_name, lost_name)
    wait_until(lambda: browser.list_texts("#cluster td .badge") == ["active"] * 3)
    assert browser.list_texts("#error") == []
