"""The dashboard in Chromium, on a real cluster."""

import time

import pytest
from selenium.common.exceptions import JavascriptException

from fedmerge import Client
from fedmerge.client import OperatorClient
from fedmerge.client.archive import ArchiveClient
from fedmerge.client.monitoring import MonitoringClient
from fedmerge.client.operator_access import AccessClient
from fedmerge.protocol.archive_messages import ArchiveSettings
from tests.api.federation import Federation
from tests.history.holds import Hold
from tests.history.local_cluster import InstrumentedCluster
from tests.support.browser import open_browser
from tests.support.federations import SMALL_SPEC, create_random_update
from tests.support.operators import add_operator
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
    browser.wait_for_text("#error", "not an operator's")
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


def test_page_names_the_viewer_and_signs_out_when_an_admin_removes_it(cluster, browser, tmp_path):
    federation = Federation(cluster, tmp_path)
    browser.sign_in(add_operator(federation.operator, "ana", "viewer", tmp_path).credentials.token)
    browser.wait_for_text("#caller", "ana (viewer until 2")
    browser.wait_for_text("#round", "The quorum needs 2 more uploads.")

    AccessClient(federation.operator).remove_operator("ana")
    browser.wait_for_text("#sign-in", "Sign in")
    assert federation.name not in browser.driver.page_source


def test_page_shows_whether_the_cluster_has_an_archive(cluster, browser, tmp_path):
    operator, url = OperatorClient(cluster.operator_config_path), (tmp_path / "archive").as_uri()
    browser.sign_in(operator.credentials.token)
    browser.wait_for_text("#cluster", "no off-site copy")
    ArchiveClient(operator).configure_archive(ArchiveSettings(url=url, key="ab" * 32))
    browser.wait_for_text("#cluster", f"pending for {url}")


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
    assert browser.list_texts("#rejections td")[3].endswith(MARKUP)
    assert browser.list_texts("#rejections :is(img, script)") == []
    assert {"round_delayed", "gain_share_falling"} <= set(browser.list_texts("#alerts code"))
    assert browser.list_texts("figcaption strong")[:2] == ["50.0%", "1 of 3"]
    point_counts = [
        len(browser.list_texts(f"#{name}-plot circle")) for name in ("score", "gain", "objective")
    ]
    assert point_counts == [4, 2, 4]
    first_y, second_y = browser.driver.execute_script(
        "return [...document.querySelectorAll('#gain-plot circle')].map((point) => point.cy.baseVal.value)"
    )
    assert first_y < second_y

    federation.operator.roll_back(1, MARKUP, round_number=3)
    browser.wait_for_text("#versions", MARKUP)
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
    for width in (390, 1024):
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


def test_only_a_profile_with_the_cluster_ca_opens_the_page(cluster):
    with open_browser(cluster, trusts_cluster=False) as browser:
        assert "ERR_CERT_AUTHORITY_INVALID" in browser.driver.page_source
    with open_browser(cluster) as browser:
        for node in cluster.nodes.values():
            browser.driver.get(node.config.url)
            browser.wait_for_text("#sign-in", "Sign in")


def test_hung_node_and_lost_quorum_show_a_plain_message_with_links(start_cluster, tmp_path):
    cluster = start_cluster(metadata="etcd")
    federation, (serving_name, *other_names) = Federation(cluster, tmp_path), cluster.nodes
    with open_browser(cluster) as browser:
        browser.set_viewport(1280, 400)
        browser.open_federation(federation.operator)
        browser.driver.execute_script("scrollTo(0, document.body.scrollHeight)")
        cluster.pause(serving_name)
        try:
            browser.wait_for_text("#error", "This node does not answer.")
            assert 0 <= browser.driver.execute_script("return error.getBoundingClientRect().top") < 400
            assert browser.list_texts("#error a") == other_names
            browser.find_element("#error a").click()
            browser.sign_in(federation.operator.credentials.token)
        finally:
            cluster.resume(serving_name)
        assert browser.driver.current_url.endswith(f"#{federation.name}")
        browser.wait_for_text("#updated", other_names[0])

        cluster.kill(serving_name, other_names[1])
        for _ in range(2):  # The links survive a reload.
            browser.wait_for_text("#error", "etcd has lost its quorum")
            assert "127.0.0.1" not in browser.list_texts("#error")[0]
            assert browser.list_texts("#error a") == [serving_name, other_names[1]]
            assert browser.driver.title == "(!) fedmerge"
            browser.driver.refresh()


def test_earlier_node_is_signed_out_after_a_sign_out_on_another_node(cluster, browser, tmp_path):
    federation, driver = Federation(cluster, tmp_path), browser.driver
    first_url, second_url, _ = (f"{node.config.url}/dashboard/" for node in cluster.nodes.values())
    for return_to_first_node in (driver.back, lambda: driver.get(first_url)):
        browser.sign_in(federation.operator.credentials.token)
        driver.get(second_url)
        browser.sign_in(federation.operator.credentials.token)
        browser.find_element("#sign-out").click()
        browser.wait_for_text("#sign-in", "Sign in")
        return_to_first_node()
        assert driver.current_url.startswith(first_url)
        browser.wait_for_text("#sign-in", "Sign in")
        assert browser.list_texts("#report") == []

    browser.sign_in(federation.operator.credentials.token)
    first_name = next(iter(cluster.nodes))
    cluster.kill(first_name)
    browser.wait_for_text("#error", "Other nodes")
    browser.find_element("#error a").click()
    browser.wait_for_text("#sign-in", "Sign in")
    driver.back()
    cluster.restart(first_name)
    driver.refresh()
    browser.wait_for_text("#sign-in", "Sign in")
    assert driver.current_url.startswith(first_url)


def test_hidden_tab_counts_a_new_alert_in_its_title(cluster, browser, tmp_path):
    federation, driver = Federation(cluster, tmp_path), browser.driver
    browser.open_federation(federation.operator)
    driver.execute_script(
        """
        window.hiddenTitles = [];
        new MutationObserver(() => document.hidden && hiddenTitles.push(document.title))
          .observe(document.querySelector("title"), { childList: true });
        """
    )
    first_tab, monitoring = driver.current_window_handle, MonitoringClient(federation.operator)
    driver.switch_to.new_window("tab")
    federation.operator.change_round(deadline_seconds=0.001, round_number=1)
    federation.wait_for_state("delayed")

    def find_title():
        targets = driver.execute_cdp_cmd("Target.getTargets", {})["targetInfos"]
        expected = f"({len(monitoring.get_report().alerts)}) fedmerge"
        return expected in [target["title"] for target in targets] and expected

    title = wait_until(find_title, "the alert count in the title")
    driver.switch_to.window(first_tab)
    assert title in driver.execute_script("return hiddenTitles")


def test_round_is_shown_as_scheduled_sealed_and_merging(tmp_path):
    with InstrumentedCluster(tmp_path / "cluster") as cluster, open_browser(cluster) as browser:
        hold = Hold.create("shelves", "merge", time.time() + 3600, cluster.control_directory)
        operator = OperatorClient(cluster.operator_config_path)
        options = {"importance": "diagonal", "max_rounds_per_week": 1}
        paths = operator.create_federation(
            hold.federation, SMALL_SPEC, "abcd", 3, 2 * 86400, tmp_path, **options
        )
        browser.open_federation(operator)

        def set_clocks(day_count):
            for name in cluster.nodes:
                (cluster.control_directory / f"{name}.clock-offset").write_text(str(day_count * 86400))

        def upload_updates(base_version, members):
            for index, member in enumerate(members):
                update = create_random_update(seed=base_version * 3 + index, base_version=base_version)
                Client(paths[member]).upload(update, wait=True)

        # After uploads on day 0 and a publication on day 3, round 2 opens on day 7 and publishes on day 10.
        upload_updates(0, "abc")
        set_clocks(3)
        browser.wait_for_text("#round .badge", "Scheduled")
        set_clocks(8)
        upload_updates(1, "abcd")
        browser.wait_for_text("#round .badge", "Sealed")
        assert "Publishes" in browser.list_texts("#round dt")

        set_clocks(11)
        browser.wait_for_text("#merge", "tasks")
        assert browser.list_texts("#round .badge") == ["Merging"]
        hold.release()
        browser.wait_for_text("#round", "Round 3")
