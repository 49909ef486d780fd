"""An HTTP client that writes every request and reply to the record, one JSON object a line."""

import http.client
import json
import random
import ssl
import threading
import time
from urllib.parse import urlencode, urlsplit

TIMEOUT_SECONDS = 12
NOT_SENT, NO_REPLY = -1, 0
UNDECIDED = (NOT_SENT, NO_REPLY, 429, 503)


class GaveUp(Exception):
    """The run ended before the request got a final reply."""


class Client:
    def __init__(self, record_path, urls, token, authority=None):
        self.urls, self.token = urls, token
        self.legacy = False  # True while the nodes run version 0.1.
        self.closed = threading.Event()
        self._tls = ssl.create_default_context(cafile=authority)
        self._file = open(record_path, "w", encoding="utf-8")
        self._lock = threading.Lock()
        self._idle = [[] for _ in urls]
        self._start = time.monotonic()

    def now(self):
        return time.monotonic() - self._start

    def note(self, type, **fields):
        event = {"type": type, "at": self.now(), **fields}
        line = json.dumps(event, separators=(",", ":")) + "\n"
        with self._lock:
            if not self._file.closed:
                self._file.write(line)
        return event

    def close(self):
        self.closed.set()
        with self._lock:
            self._file.close()

    def call(self, type, method, path, query=None, body=None, headers=None, node=None, **context):
        """Makes one attempt. Its `sent` is taken before the request, and its `at` after the reply."""
        node = random.randrange(len(self.urls)) if node is None else node
        if isinstance(body, dict):
            context["request"], body = body, json.dumps(body).encode()
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json", **(headers or {})}
        target = path + ("?" + urlencode(query) if query else "")
        legacy, sent = self.legacy, self.now()
        status, retry_after, reply = self._exchange(node, method, target, body, headers)
        return self.note(type, node=node, method=method, path=path, query=query or {}, sent=sent, legacy=legacy,
                         status=status, retry_after=retry_after, reply=reply, **context)

    def insist(self, *arguments, **options):
        """Repeats a request until its reply is final. `doubtful` says that an earlier attempt may still arrive."""
        doubtful = False
        while not self.closed.is_set():
            event = self.call(*arguments, **options)
            if event["status"] not in UNDECIDED:
                return {**event, "doubtful": doubtful}
            doubtful |= event["status"] in (NO_REPLY, 503)
            time.sleep(0.02 if event["status"] == NOT_SENT else 0.3)
        raise GaveUp

    def _exchange(self, node, method, target, body, headers):
        try:
            connection = self._connection(node)
        except OSError:
            return NOT_SENT, None, None
        try:
            connection.request(method, target, body, headers)
            response = connection.getresponse()
            text = response.read()
        except (OSError, http.client.HTTPException):
            connection.close()
            return NO_REPLY, None, None
        if not response.will_close:
            self._idle[node].append(connection)
        try:
            reply = json.loads(text)
        except ValueError:
            reply = {"unreadable": text[:200].decode(errors="replace")}
        return response.status, response.getheader("Retry-After"), reply

    def _connection(self, node):
        try:
            return self._idle[node].pop()
        except IndexError:
            url = urlsplit(self.urls[node])
        if url.scheme == "https":
            connection = http.client.HTTPSConnection(url.netloc, timeout=TIMEOUT_SECONDS, context=self._tls)
        else:
            connection = http.client.HTTPConnection(url.netloc, timeout=TIMEOUT_SECONDS)
        connection.connect()
        return connection
