"""Runs against the cluster that RINGSTREAM_URL and RINGSTREAM_TOKEN name.

Needs openssl, pandas and networkx.
"""

import contextlib
import csv
import datetime
import gzip
import http.client
import http.server
import multiprocessing
import os
import pathlib
import pickle
import secrets
import socket
import ssl
import subprocess
import tempfile
import threading
import time
import types
import unittest
import unittest.mock

import networkx
import pandas

from ringstream import Client, Listing, Mirror, MissedAlerts, Refusal, UnknownEntity, to_networkx

NODE = os.environ["RINGSTREAM_URL"].split(",")[0]


class Relay(http.server.BaseHTTPRequestHandler):
    """Passes requests to a real node, and loses as many replies as its server says."""

    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.server.own_replies:
            status, text = self.server.own_replies.pop(0)
            self.send_response(status)
            self.end_headers()
            self.wfile.write(text)
            return
        time.sleep(self.server.delay_seconds)
        with contextlib.closing(http.client.HTTPConnection(NODE.split("//")[1])) as node:
            node.request(self.command, self.path, body or None, dict(self.headers))
            reply = node.getresponse()
            text = reply.read()
        self.server.seen.append((self.path, reply.status))
        if [status for _, status in self.server.seen].count(200) > self.server.replies_to_lose:
            self.send_response(reply.status)
            if getattr(self.server, "slow", False):
                self.send_header("Ringstream-Slow", "true")
            self.end_headers()
            self.wfile.write(text)

    def do_DELETE(self):
        """Loses the reply to the first try, which follows the read of its revision."""
        self.server.replies_to_lose = 2 if len(self.server.seen) == 1 else 0
        self.do_GET()
        self.server.after_delete()

    do_POST = do_GET

    def log_message(self, *_):
        pass


class ClientTest(unittest.TestCase):
    def setUp(self):
        self.client = Client()
        self.hub = "hub:" + secrets.token_hex(4) + " é+&"

    def test_a_view_has_its_own_groups_and_its_answers_name_it(self):
        view = "python-" + secrets.token_hex(4)
        inside, outside = self.hub + "/in", self.hub + "/out"
        self.client.send([{"src": self.hub, "dst": inside, "kind": view}, (self.hub, outside)])

        self.assertEqual(self.client.create_view(view, f'kind == "{view}"')["state"], "ready")

        members = self.client.members(self.hub, page_size=1, view=view)
        self.assertEqual(sorted(members), [self.hub, inside])
        self.assertEqual((members.view, members.view_now), (view, self.client.view(view)["now"]))
        with self.assertWarnsRegex(UnknownEntity, "in the view " + view):
            self.assertFalse(self.client.connected(inside, outside, view=view))
        self.client.drop_view(view)
        self.assertNotIn(view, [each["id"] for each in self.client.views()])

    def test_a_reach_with_links_is_a_graph_and_follows_their_direction(self):
        a, b, c = (self.hub + end for end in "abc")
        self.client.send([(a, b), (a, b), (b, c), (c, a), (self.hub, a)])

        graph = to_networkx(self.client.reach(a, directed=True, links=True))

        self.assertEqual(dict(graph.nodes(data="hops")), {a: 0, b: 1, c: 2})
        self.assertEqual(sorted(graph.edges()), [(a, b), (a, b), (b, c), (c, a)])

    def test_links_in_several_batches_are_all_members(self):
        names = [f"{self.hub}/{number:0200}" for number in range(6000)]

        self.assertEqual(self.client.send((self.hub, name) for name in names), 6000)

        self.assertEqual(self.client.group(self.hub)["size"], 6001)
        self.assertCountEqual(self.client.members(self.hub), [self.hub, *names])
        self.assertTrue(self.client.connected(names[0], names[-1]))
        self.assertFalse(self.client.connected(self.hub, "nobody"))

    def test_a_listing_says_which_graph_it_is_of(self):
        self.client.send([(self.hub, self.hub + "a"), (self.hub, self.hub + "b")])
        saved = self.client.watermark

        members = self.client.members(self.hub, page_size=1)
        frame = self.client.neighbors(self.hub, allow_stale=True, frame=True)

        self.assertGreaterEqual(members.watermark, saved)
        self.assertFalse(members.stale)
        self.assertEqual(len(list(members)), 3)
        self.assertLessEqual({"watermark", "stale"}, set(frame.attrs))

    def test_a_time_in_seconds_is_warned_of(self):
        with self.assertWarnsRegex(UserWarning, "look like seconds"):
            self.client.send([{"src": self.hub, "dst": self.hub, "time": 1767225600}])

    def test_an_investigation_sees_tags_mutes_and_filters(self):
        a, b, c = (self.hub + name for name in "abc")
        self.client.send([(a, self.hub), (c, self.hub), (a, b), (b, a)])
        self.client.send([{"src": b, "dst": c, "kind": "logon"}])
        order = secrets.token_hex(4)
        to_hub = f"dst == '{self.hub}'"

        self.assertEqual(self.client.tag(order, "noise", to_hub)["matched"], 2)
        self.assertEqual(len(list(self.client.links(a, where="'noise' in tags"))), 1)
        self.assertEqual(len(list(self.client.links(a, b, page_size=1))), 2)
        rows = [(row["entity"], row["links"]) for row in self.client.neighbors(a, page_size=1)]
        self.assertEqual(rows, [(self.hub, 1), (b, 2)])
        self.assertEqual(self.client.search(self.hub)["entities"], [self.hub, a, b, c])

        self.assertEqual(self.client.mute(order, to_hub)["state"], "done")
        self.assertEqual(self.client.search(self.hub)["entities"], [a, b, c])
        path = self.client.path(a, c)
        self.assertEqual((path["shortest"], path["links"][1]["kind"]), (True, "logon"))
        self.assertFalse(self.client.path(a, c, where="kind == ''")["connected"])
        self.assertTrue(self.client.path(a, c, where="kind == ''", muted=True)["connected"])

        self.assertEqual(self.client.withdraw("mutes", order)["state"], "done")
        self.assertIn(order, [each["id"] for each in self.client.orders("taggings")])
        self.assertEqual(len(list(self.client.tree(a))), 3)
        self.assertEqual(self.client.lookup([a])["entities"][0]["size"], 4)

    def test_frames_go_in_and_come_out_and_a_reach_becomes_a_graph(self):
        a, b, c = (self.hub + name for name in "abc")
        times = [pandas.Timestamp("2026-01-01T12:00:00Z"), pandas.Timestamp("2026-01-02T00:00:00.5Z")]
        sent = {"src": [a, b], "dst": [b, c], "time": times, "tags": [["x"], None], "note": [1, 2]}
        self.assertEqual(self.client.send(pandas.DataFrame(sent)), 2)

        links = self.client.links(b, frame=True)
        self.assertEqual((list(links["time"]), list(links["tags"])), (times, [["x"], []]))
        self.assertEqual(list(self.client.neighbors(b, frame=True)["first"]), times)
        self.assertEqual(list(self.client.links(b, order="newest", frame=True)["time"]), times[::-1])
        self.assertEqual([row["entity"] for row in self.client.neighbors(b, approximate=True)], [a, c])
        self.assertEqual(len(self.client.links(a, c, frame=True)), 0)
        self.assertEqual(self.client.send(links), 2)
        reach = self.client.reach(a, frame=True)
        self.assertEqual((list(reach["hops"]), reach.attrs["complete"]), ([0, 1, 2], True))
        for question in (self.client.hubs, self.client.largest_groups, self.client.histogram):
            self.assertFalse(question(frame=True).isna().any(axis=None))
        self.assertIn(3, list(self.client.small_groups(3, frame=True)["size"]))

        graph = to_networkx(self.client.reach(a))
        self.assertEqual(networkx.shortest_path(graph, a, c), [a, b, c])
        self.assertEqual(graph.nodes[c]["hops"], 2)

    def test_a_backup_to_a_missing_folder_fails_and_is_deleted(self) -> None:
        id = "python-" + secrets.token_hex(4)

        self.assertIn("There is no folder", self.client.backup(id, "file:///" + id)["problem"])

        self.assertIn(id, [each["id"] for each in self.client.backups()])
        self.assertIn(id, [each["id"] for each in self.client.adopt_backups()])
        self.client.delete_backup(id)
        self.assertNotIn(id, [each["id"] for each in self.client.backups()])

    def test_a_mirror_follows_the_groups_from_an_export(self) -> None:
        id = "python-" + secrets.token_hex(4)
        names = [self.hub + end for end in ("a", 'b,"x', "c", "d", "e", "f")]
        self.client.send([{"src": names[0], "dst": names[1]}, {"src": names[2], "dst": names[3]}])
        with tempfile.TemporaryDirectory() as store:
            export = self.client.export_all(id, "file://" + store, format="csv")
            rows = []
            for path in pathlib.Path(store).glob("*/*/*.csv.gz"):
                with gzip.open(path, "rt", encoding="utf-8", newline="") as file:
                    rows += [(row["entity"], row["group"], row["size"]) for row in csv.DictReader(file)]
        mirror = Mirror(self.client, export, rows)

        self.client.send([{"src": names[i], "dst": names[i + 1]} for i in (1, 4, 3)])
        mirror.catch_up()

        self.assertEqual({mirror.group(name) for name in names}, {(self.client.group(names[0])["group"], 6)})
        self.assertIn(id, [each["id"] for each in self.client.exports()])
        self.client.delete_export(id)
        self.assertNotIn(id, [each["id"] for each in self.client.exports()])

    def test_changes_tell_of_a_merge(self) -> None:
        a, b, c, d = (self.hub + end for end in "abcd")
        self.client.send([{"src": a, "dst": b}, {"src": c, "dst": d}])
        was = {self.client.group(name)["group"] for name in (a, c)}
        groups = (group for step in self.client.changes(follow=True) for group in step.get("groups", ()))
        next(group for group in groups if group["group"] in was)

        self.client.send([{"src": b, "dst": c}])

        merged = next(group for group in groups if group["group"] in was and group["size"] == 4)
        self.assertEqual({each["group"] for each in merged["was"]}, was)
        self.assertEqual([(link["src"], link["dst"]) for link in merged["links"]], [(b, c)])
        with self.assertRaisesRegex(Refusal, "never had the watermark"):
            list(self.client.changes(10**12))
        self.assertLess(self.client.watermark, 10**12)

    def test_a_policy_is_set_and_removed(self):
        policy = {"kind": "aging", "max_links": 10**9, "except_tags": [], "min_age_seconds": 86_400}
        policy["every_seconds"] = 86_400
        self.assertIn("python", self.client.set_policy("python", policy))
        self.assertIn("python", self.client.policies())
        self.assertNotIn("python", self.client.remove_policy("python"))

    def test_a_name_without_its_prefix_is_warned_of(self):
        self.client.send([{"src": "host:" + self.hub, "dst": self.hub + "b"}])

        with self.assertWarns(UnknownEntity) as caught:
            self.assertFalse(self.client.connected(self.hub, self.hub + "b"))

        self.assertEqual(caught.warning.name, self.hub)
        self.assertEqual(caught.warning.suggestions, ["host:" + self.hub])

    def test_a_log_is_sent_with_a_site_and_its_hosts_are_suggested(self):
        record = '{"_path":"dns","ts":1767225600,"id.orig_h":"10.77.0.5","query":"site.example"}'
        self.client.send_body(record, "zeek", site="oslo")

        self.assertEqual(self.client.suggestions("10.77.0.5"), ["host:oslo/10.77.0.5"])
        with self.assertWarnsRegex(UnknownEntity, "host:oslo/10.77.0.5"):
            self.client.search("10.77.0.5")

    def test_a_path_has_the_time_and_labels_that_were_sent(self):
        noon = datetime.datetime(2026, 1, 1, 12, tzinfo=datetime.timezone.utc)
        link = {"src": self.hub, "dst": self.hub + "b", "time": noon}
        self.client.send([link], sensor="s 1", tags=["x", "y"])

        path = self.client.path(link["src"], link["dst"], allow_stale=False)

        stored = {**link, "time": "2026-01-01T12:00:00Z", "sensor": "s 1", "tags": ["x", "y"]}
        received = path["links"][0].pop("received")
        self.assertRegex(received, r"^\d{4}-\d\d-\d\dT\d\d:\d\d:\d\dZ$")
        self.assertEqual(path["links"], [{**stored, "kind": "", "sender": "admin"}])

    def test_a_compressed_log_is_saved_and_its_bad_rows_are_counted(self):
        receipt = self.client.send_body(gzip.compress(b"one two\nalone\n"), "edges")

        self.assertEqual((receipt["links"], receipt["skipped"]), (1, {"unreadable": 1}))

    def test_a_watch_alerts_when_its_names_become_connected(self):
        watch, vault = "w" + secrets.token_hex(4), self.hub + "vault"
        self.assertEqual(self.client.watch(watch, [self.hub], vault)["watch"]["targets"], 1)

        Client().send([(self.hub, vault)])

        alert = next(each for each in self.client.alerts(follow=True) if each["watch"] == watch)
        self.assertEqual((alert["a"], alert["b"]), (self.hub, vault))
        self.assertGreaterEqual(self.client.watermark, alert["watermark"])
        self.assertEqual(list(self.client.alerts(alert["number"])), [])
        self.assertIn("/#/look?a=", next(self.client.alerts(alert["number"] - 1, paths=True))["console"])
        self.assertIn(self.client.whoami()["name"], [each["owner"] for each in self.client.watches()])
        self.client.unwatch(watch)
        self.assertNotIn(watch, [each["id"] for each in self.client.watches()])

    def test_a_history_ends_with_the_group_and_agrees_with_since(self) -> None:
        self.client.send([{"src": self.hub, "dst": self.hub + n, "time": 1767225600000 + int(n)} for n in "12"])
        last = self.client.history(self.hub, max_size=10_000)["events"][-1]
        self.assertEqual(last["size"], self.client.group(self.hub)["size"])
        self.assertEqual(self.client.connected_since(self.hub, last["joined"][-1])["since"], last["time"])

    def test_a_watch_on_a_group_alerts_with_its_size(self) -> None:
        watch = "w" + secrets.token_hex(4)
        self.assertEqual(self.client.watch_groups(watch, group_of=self.hub)["watch"]["every_seconds"], 60)
        self.client.send([(self.hub, self.hub + "a")])
        alert = next(each for each in self.client.alerts(follow=True) if each["watch"] == watch)
        self.client.unwatch(watch)
        self.assertEqual((alert["size"], alert["was"]), (2, None))

    def test_a_name_like_a_malformed_network_is_watched_only_verbatim(self) -> None:
        watch = "w" + secrets.token_hex(4)
        with self.assertRaises(Refusal):
            self.client.watch(watch, "host:203.0/16")

        self.assertEqual(self.client.watch(watch, "host:203.0/16", verbatim=True)["watch"]["names"], 1)
        self.client.unwatch(watch)

    def test_a_cut_drops_what_its_dry_run_said(self):
        self.client.send([(self.hub, self.hub)] * 3, tags=[self.hub])
        drop = f'"{self.hub}" in tags'
        self.assertEqual(self.client.dry_run(drop)["would_drop"], 3)

        cut = self.client.cut(secrets.token_hex(4), drop)

        self.assertEqual((cut["state"], cut["dropped"]), ("done", 3))
        self.assertEqual(self.client.watermark, cut["watermark"])
        self.assertIsNone(self.client.group(self.hub)["group"])

    def test_a_hold_and_a_limit_each_keep_links_from_a_cut(self):
        self.client.send([(self.hub, self.hub)] * 3, tags=[self.hub])
        drop = f'"{self.hub}" in tags'
        self.assertEqual(self.client.cut(secrets.token_hex(4), drop, max_dropped=2)["state"], "failed")

        self.assertEqual(self.client.set_hold("case", drop), [])
        self.assertEqual(self.client.holds()["case"]["keep"], drop)
        cut = self.client.cut(secrets.token_hex(4), drop)
        self.client.lift_hold("case")

        self.assertEqual((cut["dropped"], cut["held"]), (0, 3))
        self.assertEqual(self.client.holds(), {})

    def test_a_batch_counts_once_though_replies_are_lost(self):
        before = self.client.summary()["links"]
        relay = self.relay(replies_to_lose=2)

        Client(f"http://127.0.0.1:{relay.server_port}").send([(self.hub, self.hub)])

        self.assertEqual([status for _, status in relay.seen].count(200), 3)
        self.assertEqual(self.client.summary()["links"], before + 1)

    def test_a_change_whose_reply_is_lost_succeeds_but_undoes_no_newer_one(self):
        self.addCleanup(self.client.lift_hold, "lost")

        def lift(after_delete):
            self.client.set_hold("lost", "false")
            relay = self.relay()
            relay.after_delete = after_delete
            Client(f"http://127.0.0.1:{relay.server_port}").lift_hold("lost")

        lift(lambda: None)
        self.assertNotIn("lost", self.client.holds())
        with self.assertRaises(Refusal) as conflict:
            lift(lambda: self.client.set_hold("lost", "false"))
        self.assertEqual((conflict.exception.status, conflict.exception.is_in_doubt), (412, True))
        self.assertIn("lost", self.client.holds())

    def test_a_wrong_clock_neither_cuts_by_age_nor_confirms_the_time(self):
        with unittest.mock.patch("time.time", return_value=time.time() - 3600):
            with self.assertRaisesRegex(Refusal, "depends on the time"):
                self.client.cut("early", "time < now - duration('720h')")
            self.assertRaises(Refusal, self.client.confirm_time)
        self.assertRegex(self.client.confirm_time(), "Z$")

    def test_a_node_that_says_it_is_slow_is_avoided(self):
        relay = self.relay()
        relay.slow = True
        client = Client([f"http://127.0.0.1:{relay.server_port}", NODE])

        for _ in range(6):
            client.summary()

        self.assertEqual(len(relay.seen), 1)

    def test_a_forked_process_is_a_producer_of_its_own(self):
        before = self.client.summary()["links"]
        links = [(self.hub, self.hub)]
        child = multiprocessing.get_context("fork").Process(target=self.client.send, args=[links])
        child.start()
        child.join()

        self.client.send(links)

        self.assertEqual(self.client.summary()["links"], before + 2)

    def test_a_process_that_is_forked_amid_a_send_can_send(self):
        child = multiprocessing.get_context("fork").Process(target=self.client.send, args=[[("a", "b")]])
        with self.client._sending:
            child.start()
        self.addCleanup(child.kill)

        child.join(60)

        self.assertEqual(child.exitcode, 0)

    def test_a_token_may_come_with_the_line_break_of_its_file(self):
        self.assertIn("links", Client(token=os.environ["RINGSTREAM_TOKEN"] + "\n").summary())

    def test_questions_carry_the_watermark_of_the_last_batch(self):
        relay = self.relay()
        client = Client(f"http://127.0.0.1:{relay.server_port}")
        watermark = client.send_body("a b", "edges")["watermark"]

        client.summary()

        self.assertEqual(relay.seen[-1][0], f"/v1/summary?min_watermark={watermark}")

    def test_no_question_asks_for_less_than_any_reply_has_shown(self):
        Client().send([(self.hub, self.hub)])
        shown = self.client.status()["watermark"]
        with unittest.mock.patch.object(self.client._nodes, "call", return_value={}) as call:
            self.client.summary(min_watermark=0)
        self.assertIn(f"min_watermark={shown}", call.call_args.args[1])

    def test_the_count_of_shards_can_be_set_within_its_limit(self) -> None:
        shards = self.client.shards()

        self.assertEqual(self.client.grow_shards(shards["count"])["count"], shards["count"])
        with self.assertRaisesRegex(Refusal, "add nodes first"):
            self.client.grow_shards(shards["limit"] + 1)

    def test_one_name_is_looked_up_whole(self):
        self.client.send([(self.hub, self.hub)])
        self.assertEqual([row["size"] for row in self.client.lookup(self.hub)["entities"]], [1])
        self.assertRaises(TypeError, self.client.lookup, pandas.DataFrame({"entity": [self.hub]}))

    def test_links_trees_and_watches_warn_of_a_name_without_its_prefix(self):
        bare = secrets.token_hex(8)
        for listing in self.client.links, self.client.tree:
            with self.assertWarns(UnknownEntity):
                list(listing(bare))
        with self.assertWarnsRegex(UserWarning, "lack a prefix"):
            self.client.watch(bare, self.hub, bare)
        with self.assertWarnsRegex(UserWarning, "lack a prefix"):
            self.client.watch_groups(bare + "-group", group_of=bare)
        self.client.unwatch(bare + "-group")

    def test_a_frame_holds_a_time_of_any_year(self):
        self.client.send([{"src": self.hub, "dst": self.hub, "time": "1601-01-01T00:00:00Z"}])
        self.assertEqual(self.client.links(self.hub, frame=True)["time"][0].year, 1601)

    def test_a_listing_that_was_refused_never_passes_for_complete(self):
        self.client.send([(self.hub, self.hub + name) for name in "abc"])
        rows, seen = self.client.neighbors(self.hub, page_size=1), []
        dead = Client("http://127.0.0.1:1", timeout=0.1)

        for _ in range(2):
            with unittest.mock.patch.object(self.client, "ask", dead.ask):
                self.assertRaises(Refusal, list, rows)
            seen.append(next(rows))

        self.assertEqual(len(seen + list(rows)), 3)

    def test_a_reader_of_alerts_is_told_of_a_gap_and_of_a_number_that_was_never_given(self):
        with self.assertRaisesRegex(Refusal, "There is no alert"):
            next(self.client.alerts(after=10**9))
        page = {"alerts": [{"number": 9, "watermark": 0}], "oldest": 9, "newest": 9}
        with unittest.mock.patch.object(self.client._nodes, "call", return_value=page):
            with self.assertWarnsRegex(MissedAlerts, "4 to 8"):
                next(self.client.alerts(after=3))

    def test_a_dead_node_is_passed_over_and_alone_it_is_reported(self):
        with socket.socket() as deaf:
            deaf.bind(("127.0.0.1", 0))
            dead = "http://127.0.0.1:%d" % deaf.getsockname()[1]
            client = Client([dead, NODE])
            self.assertEqual([client.send([("a", "b")]) for _ in range(2)], [1, 1])
            with self.assertRaises(Refusal) as refused:
                Client(dead, timeout=0.1).summary()
        self.assertTrue(refused.exception.is_temporary)

    def test_a_bad_link_is_refused_with_its_line(self):
        with self.assertRaises(Refusal) as refused:
            self.client.send([("a", "b"), ("a", "")])

        self.assertEqual(refused.exception.code, "invalid_link")
        self.assertEqual(refused.exception.problem["line"], 2)

    def test_a_wrong_token_is_refused_for_good(self):
        with self.assertRaises(Refusal) as refused:
            Client(token="wrong").summary()

        self.assertEqual((refused.exception.status, refused.exception.is_temporary), (401, False))

    def test_https_trusts_the_given_authority_and_no_stranger(self):
        with tempfile.TemporaryDirectory() as folder:
            certificate, key = os.path.join(folder, "ca.pem"), os.path.join(folder, "key.pem")
            command = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=test -addext".split()
            command += ["subjectAltName=IP:127.0.0.1", "-out", certificate, "-keyout", key]
            subprocess.run(command, check=True, capture_output=True)
            tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            tls.load_cert_chain(certificate, key)
            url = f"https://127.0.0.1:{self.relay(tls=tls).server_port}"

            self.assertIn("whole", Client(url, ca_file=certificate).status())
            with self.assertRaises(ssl.SSLCertVerificationError):
                Client(url).status()
            one_of_two = Client([url, NODE])
            self.assertEqual([one_of_two.send([("a", "b")]) for _ in range(4)], [1] * 4)

    def test_a_reply_that_no_node_gave_is_neither_a_receipt_nor_a_refusal(self):
        relay = self.relay()
        relay.own_replies = [(200, b'{"status":"maintenance"}'), (409, b"<html>"), (422, b"{}")]

        Client(f"http://127.0.0.1:{relay.server_port}").send_body(
            f"b;{self.hub}", "csv", columns="dst,src", separator="semicolon"
        )

        self.assertEqual(len(list(self.client.links(self.hub))), 1)

    def test_a_tables_title_gives_its_names_a_prefix_unless_they_are_verbatim(self) -> None:
        table = "src_ip,dst_ip\n192.0.2.1,192.0.2.2"
        for verbatim, name in [(False, "host:192.0.2.1"), (True, "192.0.2.1")]:
            reply = self.client.send_body(table, "csv", dry_run=True, verbatim=verbatim)
            self.assertEqual(reply["sample"][0]["src"], name)

    def test_a_refusal_after_a_try_without_a_reply_is_in_doubt(self):
        relay = self.relay(replies_to_lose=-1)
        relay.own_replies = [(504, b"")]
        client = Client(f"http://127.0.0.1:{relay.server_port}", token="retired")
        for in_doubt in 1, 0:
            with self.assertRaises(Refusal) as refused:
                client.send([("a", "b")])
            refusal = refused.exception
            self.assertEqual((refusal.status, refusal.is_in_doubt), (401, in_doubt))
            self.assertEqual((refusal.links_saved, refusal.links_in_doubt), (0, in_doubt))

    def test_a_frame_without_src_and_dst_is_refused(self):
        for titles in ["source", "target"], ["Src", "Dst"], None:
            with self.assertRaisesRegex(ValueError, "src and dst"):
                self.client.send(pandas.DataFrame([[self.hub, "a"]], columns=titles))

    def test_times_under_another_name_are_refused(self):
        frame = pandas.DataFrame({"src": [self.hub], "dst": ["a"]})
        times = pandas.to_datetime(["2025-01-06T09:00:00Z"])
        stamped = [{"src": self.hub, "dst": "a", "timestamp": 1}]
        for links in frame.assign(ts=1), frame.assign(seen=times), frame.set_index(times), stamped:
            self.assertRaisesRegex(ValueError, "would be ignored", self.client.send, links)
        self.assertEqual(self.client.send(frame.assign(seen=times, time=None)), 1)

    def test_times_are_known_by_the_titles_of_tables_and_by_their_values(self):
        frame = pandas.DataFrame({"src": [self.hub], "dst": ["a"]})
        dated = frame.assign(seen=pandas.to_datetime(["2025-01-06T09:00:00Z"]))
        for links in frame.assign(TimeGenerated="x"), dated.astype(object), dated.to_dict("records"), dated.itertuples():
            self.assertRaisesRegex(ValueError, "would be ignored", self.client.send, links)

    def test_times_are_known_as_text_and_as_counts_since_1970(self) -> None:
        link = {"src": self.hub, "dst": "a"}
        for time in "2025-01-06T10:00:00Z", "2025-01-06", "6.1.2025 10:00", "Jan 6, 2025", 1736157600, "1736157600000":
            for links in [link | {"first_seen": time}], pandas.DataFrame([link | {"first_seen": time}]):
                self.assertRaisesRegex(ValueError, "would be ignored", self.client.send, links)
        self.assertEqual(self.client.send([link | {"bytes": 1736157600, "version": "1.2.3"}]), 1)

    def test_an_empty_list_does_not_ask_for_all_links(self):
        self.assertRaises(TypeError, self.client.links, [])

    def test_a_listing_is_approximate_if_a_later_page_is(self):
        listing = Listing(iter([{"rows": [1], "approximate": False}, {"rows": [2], "approximate": True}]), "rows")

        self.assertEqual((list(listing), listing.approximate), ([1, 2], True))

    def test_a_refusal_and_the_warnings_can_leave_a_worker_process(self):
        for raised in (
            Refusal(422, {"code": "invalid_link", "detail": "No."}, after_doubt=True),
            MissedAlerts(1, 2),
            UnknownEntity("a", ["b"], "view"),
        ):
            copy = pickle.loads(pickle.dumps(raised))
            self.assertEqual((str(copy), vars(copy)), (str(raised), vars(raised)))

    def test_a_frame_with_a_repeated_column_is_refused(self):
        frame = pandas.DataFrame([[self.hub, "a", "b"]], columns=["src", "src", "dst"])

        with self.assertRaisesRegex(ValueError, "two columns"):
            self.client.send(frame)

    def test_an_invalid_batch_is_in_doubt_only_after_a_try_that_may_have_arrived(self):
        relay = self.relay(replies_to_lose=-1)
        relay.own_replies = [(504, b"")]
        late, closed = [f"http://127.0.0.1:{relay.server_port}"], ["http://127.0.0.1:1", NODE]
        for urls in late, closed, closed, closed:
            with self.assertRaises(Refusal) as refused:
                Client(urls).send_body("no link", "links")
            self.assertEqual(refused.exception.status, 422)
            self.assertEqual(refused.exception.is_in_doubt, urls is late)

    def test_a_large_batch_gets_longer_on_a_slow_link(self):
        relay = self.relay()
        relay.delay_seconds = 1.5
        links = [(self.hub, "x" * 500)] * 1000

        with unittest.mock.patch("ringstream._REPLY_SECONDS", 1):
            self.assertEqual(Client(f"http://127.0.0.1:{relay.server_port}").send(links), 1000)

    def test_links_are_read_by_the_names_of_their_fields(self):
        table = pandas.DataFrame({"dst": ["b"], "src": [self.hub]})
        rows = [types.MappingProxyType({"src": self.hub, "dst": "b"}), next(table.iterrows())[1]]

        self.client.send([*rows, *table.itertuples()], tags=(tag for tag in ["x"]))

        stored = [(link["src"], link["dst"], link["tags"]) for link in self.client.links(self.hub)]
        self.assertEqual(stored, [(self.hub, "b", ["x"])] * 3)
        self.assertRaises(TypeError, self.client.send, ["ab"])

    def test_numpy_records_are_read_by_the_names_of_their_fields(self):
        records = pandas.DataFrame({"dst": ["b"], "src": [self.hub]}).to_records(index=False)

        self.client.send(records)

        stored = [(link["src"], link["dst"]) for link in self.client.links(self.hub)]
        self.assertEqual(stored, [(self.hub, "b")])

    def test_a_body_that_no_node_would_read_to_its_end_is_too_large_and_not_in_doubt(self):
        with self.assertRaises(Refusal) as refused:
            Client(timeout=1).send_body(bytes(200 << 20))

        self.assertEqual((refused.exception.status, refused.exception.is_in_doubt), (413, False))

    def test_a_frame_may_lack_a_time_or_have_it_as_its_index(self):
        table = pandas.DataFrame({"src": self.hub, "dst": "b", "time": [1767225600000, None]})

        for form in table, table.astype({"time": "Int64"}), table.set_index("time"):
            self.client.send(form)

        times = [link["time"] for link in self.client.links(self.hub)]
        self.assertEqual((len(times), times.count("2026-01-01T00:00:00Z")), (6, 3))

    def relay(self, replies_to_lose=0, tls=None):
        server = http.server.HTTPServer(("127.0.0.1", 0), Relay)
        server.seen, server.replies_to_lose = [], replies_to_lose
        server.own_replies, server.delay_seconds = [], 0
        server.handle_error = lambda *_: None  # A client that gave up has closed its end.
        if tls:
            server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        return server
