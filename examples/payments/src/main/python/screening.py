"""Screens the hub's payments. Usage: screening.py PORT [BLOCKED_IBAN...]"""

import json
import sys
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


class Server(ThreadingHTTPServer):
    """Takes a connection for each call that is under way."""

    request_queue_size = 128


class Screening(BaseHTTPRequestHandler):
    """Answers Screening.clear. It changes nothing, so a repeat does no harm."""

    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    blocked = frozenset(sys.argv[2:])

    def do_POST(self) -> None:
        match json.loads(self.rfile.read(int(self.headers["Content-Length"]))):
            case {"method": "clear", "arguments": [str(payer), str(payee)]}:
                self.answer(HTTPStatus.OK, self.blocked.isdisjoint({payer, payee}))
            case _:
                refusal = {"type": "BadCall", "message": "expected clear(payer, payee)"}
                self.answer(HTTPStatus.UNPROCESSABLE_ENTITY, refusal)

    def answer(self, status: HTTPStatus, value: object) -> None:
        body = json.dumps(value).encode()
        self.send_response(status)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


if __name__ == "__main__":
    with Server(("127.0.0.1", int(sys.argv[1])), Screening) as server:
        print(f"http://127.0.0.1:{server.server_port}/", flush=True)
        server.serve_forever()
