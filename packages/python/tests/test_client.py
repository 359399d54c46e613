import asyncio
import base64
import copy
import hmac
import io
import json
import os
import pickle
import signal
import socket
import ssl
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
from nacl.signing import SigningKey

import oncesig
from oncesig._keys import derive, normalize

SECRET = SigningKey(bytes(32))
KEY = bytes(SECRET.verify_key).hex()
JOB = oncesig.Job("payout-1", KEY, b"pay 5")


def signature_of(message):
    return SECRET.sign(message).signature


def signed(request):
    signature = base64.b64encode(signature_of(bytes.fromhex(request["message_hex"]))).decode()
    return {"job": request["job"], "key": KEY, "signature": signature}


def sign_all(call):
    return {"results": [signed(r) for r in call.body["requests"]]} if "requests" in call.body else signed(call.body)


class Call(BaseHTTPRequestHandler):
    """A reply with a code is sent as a refusal, and a number as a bare status."""

    protocol_version = "HTTP/1.1"

    def do_POST(self):
        self.raw = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.body = json.loads(self.raw or "{}")
        if self.path.startswith("/v1/coordinator"):
            reply = {"job_space": self.server.space}
        else:
            self.server.got.append(copy.copy(self))
            reply = self.server.answer(self)
        self.send_response_only(reply if isinstance(reply, int) else 400 if "code" in reply else 200)
        text = b"<html>" if isinstance(reply, int) else json.dumps(reply).encode()
        self.send_header("Content-Length", len(text))
        self.end_headers()
        self.wfile.write(text)

    do_GET = do_POST


@pytest.fixture
def gateway(request):
    """Starts stand-ins for gateways, which sign with one local key."""

    def start(answer=sign_all, space="ours", tls=None):
        server = ThreadingHTTPServer(("127.0.0.1", 0), Call)
        server.socket.listen(128)
        if tls:
            server.socket = tls.wrap_socket(server.socket, server_side=True)
        vars(server).update(answer=answer, space=space, got=[], url=f"http://127.0.0.1:{server.server_port}")
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        request.addfinalizer(server.shutdown)
        return server

    return start


def client_of(*gateways, hedge_after=20, **settings):
    """By default no hedge is sent, however slow the machine is."""
    return oncesig.Client([g.url for g in gateways], "t", hedge_after=hedge_after, **settings)


def test_a_call_goes_on_at_once_after_a_failure_and_the_next_begins_where_it_ended(gateway):
    dead, busy, balancer, sound = gateway(), gateway(lambda _: {"code": "retry"}), gateway(lambda _: 502), gateway()
    dead.shutdown()
    dead.server_close()
    client = client_of(dead, busy, balancer, sound, job_space="ours")
    assert client.sign(JOB) == client.sign(JOB) == signature_of(JOB.message)
    assert [len(g.got) for g in (busy, balancer, sound)] == [1, 1, 2]


@pytest.mark.parametrize(("code", "kind"), [("retry", oncesig.Retry), ("denied", oncesig.Denied)])
def test_a_lookup_ends_at_once_if_its_job_is_unfinished(gateway, code, kind):
    refusal = {"code": code, "job": JOB.job, "unfinished": True}
    gateways = gateway(lambda _: 502), gateway(lambda _: refusal), gateway()
    with pytest.raises(kind) as caught:
        client_of(*gateways, job_space="ours").lookup(JOB)
    assert caught.value.unfinished
    assert [len(g.got) for g in gateways] == [1, 1, 0]


def test_calls_return_to_an_earlier_gateway_once_it_serves_again(gateway, monkeypatch):
    dead, near, far = gateway(lambda _: 502), gateway(lambda _: 502), gateway()
    client = client_of(dead, near, far, job_space="ours")
    for now in range(0, 16, 3):
        monkeypatch.setattr(time, "monotonic", lambda now=now: now)
        client.sign(JOB)
        near.answer = sign_all
    assert [len(g.got) for g in (dead, near, far)] == [2, 3, 4]


CASES = json.loads((Path(__file__).parents[2] / "routes.json").read_text())["cases"]


def behave(call):
    def refuse(code):
        return {"results": [{"refusal": {"code": code}}]} if "requests" in call.body else {"code": code}

    match call.server.manner:
        case "denies":
            return refuse("denied")
        case "down":
            return 502
        case "slow":
            time.sleep(0.3)
        case "busy" if len(call.server.got) == 1:
            return refuse("retry")
    return sign_all(call)


@pytest.mark.parametrize("batch", [False, True])
@pytest.mark.parametrize("steps", CASES.values(), ids=CASES.keys())
def test_routes(gateway, monkeypatch, steps, batch):
    gateways = [gateway(behave) for _ in steps[0]["gateways"]]
    client = client_of(*gateways, hedge_after=20 if any("only" in step for step in steps) else 0.12)
    for step in steps:
        after, clock = step.get("after", 0), time.monotonic
        monkeypatch.setattr(time, "monotonic", lambda after=after, clock=clock: clock() + after)
        for one, manner in zip(gateways, step["gateways"], strict=True):
            one.manner, one.got = manner, []
        try:
            result = client.sign_batch([JOB])[0] if batch else client.sign(JOB)
        except oncesig.Denied as error:
            result = error
        assert getattr(result, "code", result) == ("denied" if "denied" in step else signature_of(JOB.message))
        if "only" in step:
            assert [i for i, one in enumerate(gateways) for _ in one.got] == [step["only"]]


def sign_large_batches(client, count):
    large = [oncesig.Job(str(i), KEY, bytes(60_000)) for i in range(4)]
    with ThreadPoolExecutor(count) as pool:
        assert list(pool.map(client.sign_batch, [large] * count)) == [[signature_of(bytes(60_000))] * 4] * count


def test_on_a_thin_uplink_large_calls_are_left_to_arrive_and_few_are_copied(gateway):
    sent = []  # by the time of each reply
    behind = gateway(lambda call: time.sleep(2.5) or sent.append(len(behind.got)) or sign_all(call))
    sign_large_batches(client_of(behind, behind, hedge_after=0.12), 4)
    assert sent[0] <= 5


def test_large_calls_all_get_past_frozen_gateways(gateway):
    frozen = gateway(lambda _: threading.Event().wait())
    busy = gateway(behave)
    busy.manner = "busy"
    sign_large_batches(client_of(frozen, frozen, busy, hedge_after=0.02), 3)


@pytest.fixture
def tls(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    make = "req -x509 -newkey ed25519 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1 -keyout key -out crt"
    subprocess.run(["openssl", *make.split()], check=True)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain("crt", "key")
    return tls


def test_a_certificate_is_trusted_only_if_the_environment_names_it(gateway, tls, monkeypatch):
    url = gateway(tls=tls).url.replace("http:", "https:")

    def refused(url):
        with pytest.raises(oncesig.Retry, match="SSLError"):
            oncesig.Client(url, "t", job_space="ours", timeout=2).sign(JOB)

    refused(url)
    monkeypatch.setenv("SSL_CERT_FILE", "crt")
    assert oncesig.Client(url, "t").sign(JOB) == signature_of(JOB.message)
    refused(url.replace("127.0.0.1", "localhost"))


def test_connections_share_one_reading_of_the_authorities(gateway, tls, monkeypatch):
    together = threading.Barrier(3)
    url = gateway(lambda call: (together.wait(), sign_all(call))[1], tls=tls).url.replace("http:", "https:")
    monkeypatch.setenv("SSL_CERT_FILE", "crt")
    client = oncesig.Client(url, "t", hedge_after=20)
    assert client._job_space(client._span()) == "ours"
    for loader in ("load_verify_locations", "load_default_certs"):
        monkeypatch.setattr(ssl.SSLContext, loader, None)
    with ThreadPoolExecutor(3) as pool:
        assert list(pool.map(client.lookup, [JOB] * 3)) == [signature_of(JOB.message)] * 3


def test_a_slow_try_is_left_running_while_the_next_gateway_is_asked(gateway):
    asked = threading.Condition()

    def slow(call):
        with asked:
            asked.wait()
        return signed(call.body)

    def frozen(_):
        with asked:
            asked.notify_all()
        threading.Event().wait()

    assert client_of(gateway(slow), gateway(frozen), hedge_after=0.12).sign(JOB) == signature_of(JOB.message)


def test_rounds_slow_down_until_the_time_is_up_and_the_error_names_the_cause(gateway):
    busy = gateway(lambda _: {"code": "retry", "message": "the database is down"})
    with pytest.raises(oncesig.Retry, match="the database is down"):
        client_of(busy, hedge_after=0.02, timeout=1.2, job_space="ours").sign(JOB)
    assert len(busy.got) <= 8


@pytest.mark.parametrize(
    ("code", "kind"),
    [
        ("id_conflict", oncesig.IdConflict),
        ("denied", oncesig.Denied),
        ("cancelled", oncesig.Cancelled),
        ("not_found", oncesig.NotFound),
        ("newer", oncesig.OncesigError),
    ],
)
def test_a_final_refusal_has_its_own_class_and_is_not_sent_again(gateway, code, kind):
    second = gateway()
    with pytest.raises(kind) as raised:
        client_of(gateway(lambda _: {"code": code, "field": "job", "job": JOB.job}), second).sign(JOB)
    error = pickle.loads(pickle.dumps(raised.value))  # as a task queue passes it on
    assert (type(error), error.code, error.field, second.got) == (kind, code, "job", [])


@pytest.mark.parametrize("other", [signed({"job": JOB.job, "message_hex": "00"}), {"signature": "A"}, {}])
def test_no_call_returns_a_signature_that_does_not_verify(gateway, other):
    other = {"job": JOB.job, "key": KEY, **other}
    client = client_of(gateway(lambda _: {**other, "outcome": "signed", "results": [other]}))
    for call in (client.sign, client.lookup, client.cancel):
        with pytest.raises(oncesig.BadReply):
            call(JOB)
    assert isinstance(client.sign_batch([JOB])[0], oncesig.BadReply)


def test_a_gateway_with_another_store_is_passed_over_unless_all_have_one(gateway):
    refusal = {"code": "wrong_job_space", "job": JOB.job}
    foreign = gateway(lambda call: {"results": [{"refusal": refusal}]} if "requests" in call.body else refusal)
    assert client_of(foreign, gateway()).sign_batch([JOB]) == [signature_of(JOB.message)]
    assert isinstance(client_of(foreign, foreign).sign_batch([JOB])[0], oncesig.WrongJobSpace)
    pytest.raises(oncesig.WrongJobSpace, client_of(foreign, foreign).sign, JOB)


def test_a_path_is_normalized_as_gateways_do_it():
    for line in (Path(__file__).parents[2] / "normalized.jsonl").read_bytes().splitlines():
        given, stored = json.loads(line)
        assert normalize(given) == stored


def test_marks_that_are_new_in_unicode_15_are_put_in_order():
    assert normalize("\u0628\u0653\U00010efd") == "\u0628\U00010efd\u0653"
    assert normalize("e\U0001e4ec\u0316\U00010eff\u0301") == "\xe9\u0316\U00010eff\U0001e4ec"


def test_a_parents_signature_does_not_pass_for_its_childs(gateway):
    with pytest.raises(oncesig.BadReply):
        client_of(gateway(lambda call: {**signed(call.body), "derived_key": KEY})).sign(replace(JOB, path="a"))


def test_no_job_goes_to_gateways_with_different_stores(gateway):
    ours, theirs = gateway(), gateway(space="theirs")
    with pytest.raises(oncesig.WrongJobSpace):
        client_of(ours, theirs).sign(JOB)
    assert ours.got == theirs.got == []


def test_every_job_carries_a_job_space_and_a_name(gateway):
    ours, storeless = gateway(), gateway(space="")
    pytest.raises(oncesig.Invalid, client_of(ours).sign, replace(JOB, job=None))
    client_of(ours).sign(JOB)
    client_of(ours, job_space="pinned").sign_batch([JOB])
    client_of(storeless).sign(JOB)
    sent = [ours.got[0].body, ours.got[1].body["requests"][0], storeless.got[0].body]
    assert sent[0]["job"] == JOB.job
    assert [body["job_space"] for body in sent] == ["ours", "pinned", "none"]


def test_a_batch_sends_again_only_what_got_retry(gateway):
    def by_name(request):
        name = request["job"]
        return signed(request) if name == "signed" else {"refusal": {"code": name, "job": name}}

    first, second = gateway(lambda call: {"results": [by_name(r) for r in call.body["requests"]]}), gateway()
    jobs = [oncesig.Job(name, KEY, name.encode()) for name in ("signed", "retry", "id_conflict")]
    results = client_of(first, second).sign_batch(jobs)
    assert results[:2] == [signature_of(b"signed"), signature_of(b"retry")]
    assert isinstance(results[2], oncesig.IdConflict)
    assert [r["job"] for r in second.got[0].body["requests"]] == ["retry"]


def test_a_large_batch_is_split_within_the_apis_limits(gateway):
    sound = gateway()
    jobs = [oncesig.Job(str(i), KEY, bytes([i % 256]) * (1 if i < 1090 else 65536)) for i in range(1100)]
    assert client_of(sound).sign_batch(jobs) == [signature_of(job.message) for job in jobs]
    assert all(len(call.raw) <= 512 << 10 and len(call.body["requests"]) <= 1024 for call in sound.got)


def test_a_job_that_is_too_large_costs_the_others_nothing(gateway):
    strict = gateway(lambda call: {"code": "invalid"} if len(call.raw) > 512 << 10 else sign_all(call))
    large, following = client_of(strict).sign_batch([oncesig.Job("large", KEY, bytes(300_000)), JOB])
    assert isinstance(large, oncesig.Invalid)
    assert following == signature_of(JOB.message)


def test_one_jobs_error_in_a_batch_is_never_anothers(gateway):
    odd = {
        "crossed": signed({"job": JOB.job, "message_hex": JOB.message.hex()}),
        "refused": {"refusal": {"code": "cancelled", "job": JOB.job}},
    }
    mixed = gateway(lambda call: {"results": [odd.get(r["job"]) or signed(r) for r in call.body["requests"]]})
    changes = [{"key": KEY + "\n"}, {"job": float("nan")}, {"path": "a"}, {"job": "crossed"}, {"job": "refused"}, {}]
    *errors, last = client_of(mixed).sign_batch([replace(JOB, **change) for change in changes])
    assert last == signature_of(JOB.message)
    assert [error.code for error in errors] == ["invalid"] * 2 + ["bad_reply"] * 3
    assert len(mixed.got[0].body["requests"]) == 4


def test_a_call_copies_its_message(gateway):
    message = bytearray(JOB.message)
    first = gateway(lambda _: message.clear() or {"code": "retry"})
    assert client_of(first, gateway()).sign_batch([replace(JOB, message=message)]) == [signature_of(JOB.message)]


def test_a_forked_process_has_connections_of_its_own(gateway):
    sound = gateway()
    client = client_of(sound)
    client.sign(JOB)
    child = os.fork()
    if child == 0:
        try:
            client.sign(JOB)
            client.close()
        finally:
            os._exit(0)
    os.waitpid(child, 0)
    client.sign(JOB)
    before, forked, after = (call.client_address for call in sound.got)
    assert before == after != forked


def test_keys_are_listed_page_by_page_with_the_query_encoded(gateway):
    a, b = ({"id": name, "group": "a b"} for name in "ab")
    pages = gateway(lambda c: {"keys": [b]} if "cursor" in c.path else {"keys": [a], "next": "+/"})
    assert [key.id for key in client_of(pages).list_keys(group="a b")] == ["a", "b"]
    assert pages.got[1].path == "/v1/keys?limit=500&group=a+b&cursor=%2B%2F"


def test_a_page_has_one_try_at_a_time_and_shrinks_when_that_is_slow_to_fail(gateway):
    began = []

    def thin(call):
        began.append(time.monotonic())
        return time.sleep(2.5) or {"code": "retry"} if len(began) == 1 else {"keys": [{"id": "a"}]}

    pages = gateway(thin)
    assert [key.id for key in client_of(pages, hedge_after=0.12).list_keys()] == ["a"]
    assert [call.path for call in pages.got] == ["/v1/keys?limit=250", "/v1/keys?limit=62"]
    assert began[1] - began[0] >= 2.5


def test_a_listing_leaves_a_frozen_gateway(gateway):
    thaw = threading.Event()
    frozen, sound = gateway(lambda _: thaw.wait() and 502), gateway(lambda _: {"keys": [{"id": "a"}]})
    assert [key.id for key in client_of(frozen, sound, hedge_after=0.12, timeout=6).list_keys()] == ["a"]
    thaw.set()


def test_a_connection_is_used_again_only_while_it_is_recent(gateway, monkeypatch):
    sound = gateway()
    client = client_of(sound, job_space="ours")
    for now in (0, 15, 30, 90):
        monkeypatch.setattr(time, "monotonic", lambda now=now: now)
        client.sign(JOB)
    first, *later = (call.connection for call in sound.got)
    assert [connection is first for connection in later] == [True, True, False]


def test_a_repeat_takes_no_connection_that_was_dropped_with_the_first_trys(gateway):
    together, end, dropped = threading.Barrier(4), threading.Event(), set()
    behind = gateway(lambda call: (together.wait(), sign_all(call))[1])
    client = client_of(behind, job_space="ours")
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(client.sign, [JOB] * 4))
    dropped.update(call.connection for call in behind.got)
    behind.answer, behind.got = lambda call: end.wait() and 502 if call.connection in dropped else sign_all(call), []
    client._gateways._hedge_after = 0.12
    client.sign(JOB)
    end.set()
    assert sum(call.connection in dropped for call in behind.got) == 1


@pytest.mark.parametrize("reset", [False, True])
@pytest.mark.parametrize("length", ["Content-Length: 17\r\n\r\n", "Transfer-Encoding: chunked\r\n\r\n11\r\n", "\r\n"])
def test_a_reply_that_is_cut_at_any_byte_sends_the_call_on(gateway, length, reset):
    reply = f'HTTP/1.1 200 OK\r\n{length}{{"job":"payout-1"'.encode()

    def cut(call):
        call.wfile.write(reply[:at])
        call.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", reset, 0))
        os.close(call.connection.detach())
        call.wfile, call.close_connection = io.BytesIO(), True
        return 502

    failing, sound = gateway(cut), gateway()
    for at in range(len(reply)):
        with client_of(failing, sound, job_space="ours") as client:
            assert client.sign(JOB) == signature_of(JOB.message), reply[:at]


def test_settings_are_taken_as_people_type_them_or_refused_without_showing_the_token(gateway):
    sound = gateway()
    oncesig.Client(f" {sound.url}/, ", "secret\n").sign(JOB)
    assert (sound.got[0].path, sound.got[0].headers["Authorization"]) == ("/v1/sign", "Bearer secret")
    for urls, token in [("", "secret"), ("localhost:7400", "secret"), (sound.url, ""), (sound.url, "secret\nmore")]:
        with pytest.raises(oncesig.Invalid) as raised:
            oncesig.Client(urls, token)
        assert "secret" not in str(raised.value)
    with pytest.raises(oncesig.BadReply, match="HTTP status 404"):
        client_of(gateway(lambda _: 404)).sign(JOB)


def test_derived_keys_match_the_specification_whatever_a_gateway_says(gateway):
    parent = "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a"
    assert derive(parent, "a") == "5bff0d9a7f03219219c9e49b3183ce4de97c0d56db66f1d8d634857780f177f1"
    assert derive(parent, "Zoe\u0308") == "58b06a03cdbdf9b24799e3a772e64ee30968db0d9843bea771545e294be4954e"
    with pytest.raises(oncesig.BadReply):
        client_of(gateway(lambda _: {"id": KEY})).derived_key(parent, "a")
    with pytest.raises(oncesig.Denied):
        client_of(gateway(lambda _: {"id": derive(parent, "a"), "disabled": True})).derived_key(parent, "a")


def test_a_path_with_half_of_a_surrogate_pair_has_no_key(gateway):
    pytest.raises(oncesig.Invalid, client_of(gateway()).derived_key, KEY, "a\ud83d")


def job_of(name):
    return oncesig.Job(name, KEY, name.encode())


def names_in(call):
    return [request["job"] for request in call.body.get("requests", [call.body])]


def each_by(answer):
    def one(request):
        return {"refusal": answer(request)} if "code" in answer(request) else answer(request)

    return lambda call: (
        {"results": list(map(one, call.body["requests"]))} if "requests" in call.body else answer(call.body)
    )


@pytest.fixture
def gathering(monkeypatch):
    """Every call waits for company, for long enough on a slow machine."""
    monkeypatch.setattr(oncesig._gather, "FEW", 0)
    monkeypatch.setattr(oncesig._gather, "GATHER_TIME", 0.5)


def async_client_of(gateway, **settings):
    return oncesig.AsyncClient(gateway.url, "t", hedge_after=20, **settings)


def sign_each(gateway, names, **settings):
    async def run():
        client = async_client_of(gateway, **settings)
        return await asyncio.gather(*(client.sign(job_of(name)) for name in names), return_exceptions=True)

    return [getattr(result, "code", result) for result in asyncio.run(run())]


def test_calls_at_once_share_batches_within_the_apis_limits(gateway):
    sound, names = gateway(), [f"job-{i}" for i in range(1100)]
    assert sign_each(sound, names) == [signature_of(name.encode()) for name in names]
    assert 1 < max(len(names_in(call)) for call in sound.got) <= 1024
    assert sorted(name for call in sound.got for name in names_in(call)) == sorted(names)


def test_threads_share_a_batch(gateway, gathering):
    sound = gateway()
    with ThreadPoolExecutor(3) as pool:
        assert list(pool.map(client_of(sound).sign, map(job_of, "abc"))) == [signature_of(c.encode()) for c in "abc"]
    assert len(sound.got) < 3


def test_a_gathered_call_has_its_own_answer_and_waits_for_no_others_retries(gateway, gathering):
    mixed = gateway(each_by(lambda r: signed(r) if r["job"] == "a" else {"code": r["job"], "job": r["job"]}))

    async def run():
        client = async_client_of(mixed, timeout=600)
        waiting, conflict, sound = (asyncio.create_task(client.sign(job_of(n))) for n in ("retry", "id_conflict", "a"))
        assert await sound == signature_of(b"a")
        await asyncio.wait([conflict])
        assert isinstance(conflict.exception(), oncesig.IdConflict)
        assert not waiting.done()

    asyncio.run(run())


def test_a_batch_that_one_job_spoils_costs_the_others_nothing(gateway, gathering):
    strict = gateway(lambda call: {"code": "invalid"} if "bad" in names_in(call) else sign_all(call))
    assert sign_each(strict, ["a", "bad"]) == [signature_of(b"a"), "invalid"]


def test_no_gathered_call_returns_a_signature_that_does_not_verify(gateway, gathering):
    assert sign_each(gateway(each_by(lambda r: signed({**r, "message_hex": "00"}))), "ab") == ["bad_reply"] * 2


def test_gathered_calls_end_at_their_timeout_and_are_not_sent_again(gateway, gathering):
    busy = gateway(lambda _: {"code": "retry"})
    assert sign_each(busy, "ab", timeout=0.2, job_space="ours") == ["retry"] * 2
    assert all(names_in(call) == ["a", "b"] for call in busy.got)


def test_a_call_that_is_given_up_is_not_sent(gateway, gathering):
    sound = gateway()

    async def run():
        client = async_client_of(sound)
        given_up, *others = (asyncio.create_task(client.sign(job_of(name))) for name in "abc")
        await asyncio.sleep(0)
        given_up.cancel()
        await asyncio.gather(*others)

    asyncio.run(run())
    assert list(map(names_in, sound.got)) == [["b", "c"]]


def test_a_process_that_is_forked_while_calls_gather_makes_its_own(gateway, gathering):
    client = client_of(gateway())
    with client._gatherer().call(JOB):
        child = os.fork()
        if child == 0:
            signal.alarm(30)
            os._exit(client.sign(JOB) != signature_of(JOB.message))
    assert os.waitpid(child, 0)[1] == 0


def test_keys_are_derived_offline_as_the_go_sdk_derives_them():
    for line in (Path(__file__).parents[2] / "derived.jsonl").read_bytes().splitlines():
        curve, parent, path, outcome = json.loads(line)
        if len(outcome) == 64:
            assert oncesig.derive_key(parent, path, curve) == outcome
        else:
            assert pytest.raises(oncesig.Invalid, oncesig.derive_key, parent, path, curve).value.field == outcome
    for path in (None, 7, "a\ud83d"):
        pytest.raises(oncesig.Invalid, oncesig.derive_key, KEY, path, "ed25519")
    pytest.raises(TypeError, oncesig.derive_key, KEY, "0")
    pytest.raises(oncesig.Invalid, oncesig.derive_key, KEY, "0", "bitcoin")


def secret_of(root):
    check = hmac.digest(bytes.fromhex(root), b"\x13check client secret", "sha256")[:8]
    return f"root = '{root}'\ncheck = '{check.hex()}'"


def test_an_approver_makes_the_published_approvals_and_refuses_what_it_cannot_read():
    vectors = json.loads((Path(__file__).parents[3] / "api/approval-vectors.json").read_bytes())
    secret, manifest = secret_of(vectors["approver_root"]), json.dumps(vectors["manifest"])
    settings = {"secret": secret, "manifest": manifest, "client": vectors["client"]}
    for v in vectors["jobs"]:
        approver = oncesig.Approver(**{**settings, "manifest": json.dumps(v["manifest"])})
        path = v["path"].replace("\xeb", "e\u0308") if "path" in v else None
        job = oncesig.Job(v["job"], v["key"], bytes.fromhex(v["message"]), path)
        assert approver.approve(job).hex() == v["approval"]
    own = secret_of(vectors["root"])
    for bad in [("secret", "risk.secret"), ("secret", own), ("client", "shop"), ("manifest", "a"), ("manifest", "{}")]:
        pytest.raises(oncesig.Invalid, oncesig.Approver, **dict([*settings.items(), bad]))
    pytest.raises(oncesig.Invalid, approver.approve, replace(JOB, path=""))


def test_an_approval_goes_with_each_request_to_sign_and_with_no_other(gateway):
    sound = gateway(lambda call: {**sign_all(call), "outcome": "signed"})
    client, approved = client_of(sound), replace(JOB, approval=b"yes")
    for call in (client.sign, client.lookup, client.cancel):
        call(approved)
    client.sign_batch([approved])
    sent = [call.body.get("requests", [call.body])[0].get("approval") for call in sound.got]
    assert sent == ["eWVz", None, None, "eWVz"]


def test_making_keys_ends_at_once_if_a_party_is_absent_unless_another_gateway_reaches_it(gateway):
    def absent():
        return gateway(lambda _: {"code": "retry", "message": "party 3", "absent": [3]})

    sound = gateway(lambda call: {"keys": [{"id": KEY, "label": call.body["labels"][0]}]})
    assert client_of(absent(), sound).create_keys(["a"])[0].id == KEY
    ended = threading.Event()
    for other in (absent(), gateway(lambda _: 502), gateway(lambda _: ended.wait() and 502)):
        first = absent()
        assert pytest.raises(oncesig.Retry, client_of(first, other).create_keys, ["a"]).value.absent == (3,)
        assert len(first.got) <= 2
    ended.set()


def test_a_freeze_keeps_its_marks_through_its_tries_and_a_thaw_ends_only_what_it_first_saw(gateway):
    refusals, reads = ["retry", "id_conflict"], []

    def answer(call):
        if call.path == "/v1/frozen":
            reads.append(call)
            return {"states": [{"mark": f"old {len(reads)}", "next_mark": f"new {len(reads)}"}]}
        return {"code": refusals.pop(0)} if refusals else {"marks": ["m"]}

    sound, target = gateway(answer), oncesig.Target(KEY)
    client = client_of(sound)
    client.freeze([target], reason="why")
    refusals += ["retry", "id_conflict"]
    pytest.raises(oncesig.IdConflict, client.thaw, [target])
    sent = [(*c.body["keys"][0].values(), c.body.get("reason")) for c in sound.got if c.path != "/v1/frozen"]
    assert sent == [(KEY, "new 1", "why")] * 2 + [(KEY, "new 2", "why")] + [(KEY, "old 3", None)] * 2
    pytest.raises(oncesig.BadReply, client.frozen, [target, oncesig.Target(KEY, "a")])
    for targets in ([], [oncesig.Target(KEY, "")], [oncesig.Target("alice")]):
        pytest.raises(oncesig.Invalid, client.freeze, targets)


def test_a_call_carries_its_jobs_traceparent_unless_no_header_could(gateway):
    parent, server = f"00-{'1' * 32}-{'2' * 16}-01", gateway()
    client = client_of(server)
    client.lookup(replace(JOB, traceparent=parent))
    client.sign_batch([JOB, replace(JOB, traceparent=parent)])
    client.lookup(replace(JOB, traceparent=parent + "\r\nHost: other"))
    assert [call.headers["traceparent"] for call in server.got] == [parent, parent, None]


def test_a_listing_that_has_another_keys_job_is_not_believed(gateway):
    row = {"job": "a", "ended": "2027-01-31T00:00:00Z", "outcome": "signed", "key": KEY, "path": "8"}
    client = client_of(gateway(lambda _: {"jobs": [row]}))
    assert [job.job for job in client.list_jobs(key=KEY, path="8")] == ["a"]
    with pytest.raises(oncesig.BadReply):
        list(client.list_jobs(key=KEY, path="7"))


def test_the_loop_turns_between_two_taproot_checks(gateway, gathering, monkeypatch):
    turns, checked_in = [0], []

    async def run():
        client = async_client_of(gateway(), curve="secp256k1")
        monkeypatch.setattr(oncesig._client, "verify", lambda *_: checked_in.append(turns[0]) or True)
        calls = asyncio.gather(*(client.sign(job_of(str(i))) for i in range(50)))
        while not calls.done():
            turns[0] += 1
            await asyncio.sleep(0)

    asyncio.run(run())
    assert len(set(checked_in)) == 50


def test_repeats_keep_to_a_budget_which_no_freeze_waits_for(gateway, monkeypatch):
    monkeypatch.setattr(oncesig._limits, "TRICKLE", 0)
    busy = gateway(lambda _: {"code": "retry"})
    other = gateway(lambda call: {"states": [{}]} if "keys" in call.body else {"code": "retry"})
    client = client_of(busy, other, job_space="ours", timeout=1, hedge_after=0.01)
    with ThreadPoolExecutor(50) as pool:
        list(pool.map(lambda _: pytest.raises(oncesig.Retry, client.lookup, JOB), range(50)))
    assert len(busy.got) + len(other.got) <= 50 + 2 * 32 + 5
    assert not client.frozen([oncesig.Target(KEY)])[0].frozen


def test_repeats_that_are_answered_pay_for_more(gateway, monkeypatch):
    monkeypatch.setattr(oncesig._limits, "TRICKLE", 0)
    together = threading.Barrier(60)
    client = client_of(gateway(lambda _: (together.wait(), {"code": "retry"})[1]), gateway(), job_space="ours")
    with ThreadPoolExecutor(60) as pool:
        assert list(pool.map(client.lookup, [JOB] * 60)) == [signature_of(JOB.message)] * 60


def test_a_freeze_begins_afresh_for_as_long_as_others_outdate_its_marks(gateway, monkeypatch):
    monkeypatch.setattr(oncesig._gateways, "ROOM_PAUSE", 0.001)

    def answer(call):
        return {"states": [{}]} if "frozen" in call.path else {"marks": [1]} if len(rivalled.got) > 20 else conflict

    rivalled, conflict = gateway(answer), {"code": "id_conflict"}
    client_of(rivalled).freeze([oncesig.Target(KEY)])


def test_a_long_list_waits_out_the_rate_limit_that_its_last_batch_used_up(gateway, monkeypatch):
    clock, lost = time.monotonic, [0]
    monkeypatch.setattr(time, "monotonic", lambda: clock() + lost[0])

    def answer(call):
        lost[0] += 200 * (len(limited.got) == 3)
        if len(limited.got) in (2, 3):
            return {"code": "retry", "message": "this client is over its limit of 2 requests a second at this gateway"}
        return {"keys": [{"id": KEY, "label": label} for label in call.body["labels"]]}

    limited = gateway(answer)
    assert len(client_of(limited).create_keys(list(map(str, range(1001))))) == 1001


def test_a_backlog_gets_past_gateways_that_refuse_all(gateway, monkeypatch):
    monkeypatch.setattr(oncesig._limits, "TRICKLE", 0)
    monkeypatch.setattr(oncesig._limits, "SHED_FOR", 0)
    back = gateway(lambda call: sign_all(call) if names_in(call)[0] in seen else seen.add(*names_in(call)) or busy)
    seen, busy, jobs = set(), {"code": "retry"}, [job_of(str(i)) for i in range(100)]
    client = client_of(back, gateway(lambda _: 502), gateway(lambda _: busy), job_space="ours", hedge_after=0.12)
    with ThreadPoolExecutor(100) as pool:
        assert list(pool.map(client.lookup, jobs)) == [signature_of(job.message) for job in jobs]


def test_calls_that_are_stuck_leave_enough_for_a_failover(gateway, monkeypatch):
    monkeypatch.setattr(oncesig._limits, "TRICKLE", 0)
    first, second = gateway(lambda _: {"code": "retry"}), gateway(lambda _: {"code": "retry"})
    client = client_of(first, second, job_space="ours", timeout=2, hedge_after=0.001)
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda _: pytest.raises(oncesig.Retry, client.lookup, JOB), range(8)))
    second.answer, client._gateways.timeout = sign_all, 30
    assert client.lookup(JOB) == signature_of(JOB.message)
