"""A bank's voting gateway, on the plain API and the standard library.

    python3 gateway.py CREDENTIALS RECORDS HOST:PORT...

A shop names the bank as the signer of a customer's debit, and the customer's order as the reference.
The gateway says yes only to an order that the bank has approved, and to one payment for each.
It also insists on voting on credits to the accounts in its records, and gives each no a code of ISO 20022.
Run several, and the bank votes while any of them lives. Gateway.java is the same program.

RECORDS is a folder that stands for the bank's database, which all its gateways share:

    orders/REFERENCE    what the bank has approved: "PAYER PAYEE AMOUNT CURRENCY"
    fees/ACCOUNT        the most that this account of the network's may take out of an order: "FIXED BASIS_POINTS"
    accounts/ACCOUNT    "open", or the code with which credits to it are declined, such as "AC04"
    claims/REFERENCE    the id of the one payment that may use the order
    doubts/DIGEST       a payment that may have a yes, until its outcome is recorded
    outcomes/REFERENCE  "committed" or "aborted"
"""

import base64
import http.client
import itertools
import json
import logging
import os
import random
import re
import ssl
import sys
import tempfile
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

Json = dict[str, Any]

WORKERS = 16
ANSWER_WITHIN = 3  # seconds; a door answers every call within 2
PREVIEW_LASTS = 2  # seconds
UNKNOWN_ACCOUNT, FORBIDDEN, UNSPECIFIED = "AC01", "AG01", "MS03"
PAUSE = 0.1  # seconds, after a failure


class Problem(Exception):
    """An answer that asking again would not change."""


class Door(threading.local):
    """Each thread's one connection, which moves to the next door after any failure."""

    def __init__(self, credentials: Path, addresses: list[str]) -> None:
        self.credentials = credentials
        self.addresses = itertools.cycle(random.sample(addresses, len(addresses)))
        self.connection: http.client.HTTPSConnection | None = None
        self.files: list[bytes] = []

    def call(self, method: str, request: Json, deadline: float) -> Json:
        """Repeats a call until it is answered, or time.monotonic() passes the deadline. Every call may be repeated."""
        while True:
            pause = PAUSE
            try:
                status, answer = self.post(method, request)
                if status == 200:
                    return answer
                if status not in (429, 503):
                    raise Problem(f"{method}: {answer}")
                failure = str(answer)
                pause += answer.get("retry_after_ms", 0) / 1000
            except (OSError, http.client.HTTPException, ValueError) as error:
                failure = repr(error)
            self.leave()
            if time.monotonic() + pause > deadline:
                raise TimeoutError(f"{method}: {failure}")
            time.sleep(pause)

    def post(self, method: str, request: Json) -> tuple[int, Json]:
        files = [(self.credentials / name).read_bytes() for name in ("ca.pem", "cert.pem")]
        if files != self.files:  # a rotation waits until no connection has an old certificate
            self.files = files
            self.leave()
        self.connection = self.connection or self.connect()
        self.connection.request("POST", f"/tollgate.v1.Clearing/{method}", json.dumps(request).encode())
        response = self.connection.getresponse()
        return response.status, json.load(response)

    def connect(self) -> http.client.HTTPSConnection:
        """Reads the credentials again, since renewals replace them."""
        trusted = (self.credentials / "ca.pem").read_text()
        tls = ssl.create_default_context(cafile=self.credentials / "ca.pem")
        tls.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
        tls.load_cert_chain(self.credentials / "cert.pem", self.credentials / "key.pem")
        connection = http.client.HTTPSConnection(next(self.addresses), timeout=ANSWER_WITHIN, context=tls)
        connection.connect()
        connection.auto_open = 0  # or it would reconnect without this check
        certificate: Any = connection.sock.getpeercert()
        for _, name in certificate["subjectAltName"]:
            if f"# revoked server: {name}" in trusted.splitlines():
                connection.close()
                raise ssl.SSLError(f"{name} has been revoked")
        return connection

    def leave(self) -> None:
        if self.connection:
            self.connection.close()
        self.connection = None


class Bank:
    """The bank's own rules and records. Replace this class with yours."""

    def __init__(self, records: Path, member: int) -> None:
        self.records = records
        self.member = member
        for table in ("orders", "fees", "accounts", "claims", "doubts", "outcomes"):
            (records / table).mkdir(parents=True, exist_ok=True)

    def signs(self, terms: Json) -> bool:
        return any(leg.get("signer") == {"member": self.member} for leg in terms["legs"])

    def screen(self, terms: Json) -> str:
        """Returns the code that declines a payment's credits, or nothing. A real bank checks the customer that the details name here."""
        states = [self.read("accounts", leg["account"]).strip() for leg in terms["legs"] if int(leg["amount"]) > 0]
        barred = [state for state in states if state not in ("", "open")]
        if barred:
            return barred[0] if re.fullmatch(r"[A-Za-z0-9]{1,6}", barred[0]) else UNSPECIFIED
        return "" if "open" in states or self.signs(terms) else UNKNOWN_ACCOUNT

    def look_up(self, terms: Json) -> bool:
        """Changes nothing, since it also serves a preview, which may have no outcome."""
        reference = terms.get("reference", "")
        return bool(re.fullmatch(r"[A-Za-z0-9-]+", reference)) and self.approved(reference, terms)

    def prepare(self, invitation: Json) -> bool:
        """Says yes only once that is on disk. Any gateway that is asked again gives the same answer. The terms must have passed look_up."""
        reference = invitation["terms"]["reference"]
        if self.read("outcomes", reference) == "aborted":  # a restore may lose an abort, and the payment may then come again
            return False
        digest = base64.b64decode(invitation["digest"]).hex()
        self.write_once("doubts", digest, json.dumps({"id": invitation["id"], "reference": reference}))
        return self.claim(reference, invitation["id"], digest)

    def claim(self, reference: str, payment_id: Json, digest: str) -> bool:
        """Goes by the id. After a restore another of the shop's terminals may send it again, and the digest then differs."""
        name = f"{payment_id['proposer']['member']} {payment_id['anchor']} {payment_id.get('time', '')} {payment_id['key']}"
        return self.write_once("claims", reference, name) in (name, digest)  # older records have the digest

    def approved(self, reference: str, terms: Json) -> bool:
        """A yes signs every debit that names the bank, and anyone may write such terms. So this reads them all."""
        order = self.read("orders", reference).split()
        if len(order) != 4 or terms.keys() & {"capture_within_ms", "refunds", "draws_on"}:  # an order is a plain sale
            return False
        payer, payee, amount, currency = order
        debits = [leg for leg in terms["legs"] if int(leg["amount"]) < 0]
        credits = [leg for leg in terms["legs"] if int(leg["amount"]) > 0]
        # With a further debit, another bank could take the same credit for its own customer's.
        if debits != [{"account": payer, "amount": f"-{amount}", "currency": currency, "signer": {"member": self.member}}]:
            return False
        # The legs sum to zero, so the payee gets all but the fees.
        fees = [leg for leg in credits if leg["account"] != payee]
        return len(fees) < len(credits) and all(self.allowed_fee(leg, int(amount)) for leg in fees)

    def allowed_fee(self, leg: Json, price: int) -> bool:
        """A credit to any other account could be a thief's."""
        fixed, basis_points = map(int, self.read("fees", leg["account"]).split() or (0, 0))
        allowed = int(leg["amount"]) <= fixed + (price * basis_points + 9999) // 10000
        if not allowed:
            logging.warning("fees/%s does not allow a fee of %s", leg["account"], leg["amount"])
        return allowed

    def finish(self, digest: str, payment: Json) -> None:
        """Goes by the outcome and never by the vote, since another gateway's may have counted."""
        doubt = self.read("doubts", digest)
        state = payment["state"]
        if not doubt or state not in ("STATE_COMMITTED", "STATE_ABORTED"):
            return
        reference, payment_id = json.loads(doubt)["reference"], json.loads(doubt)["id"]
        committed = state == "STATE_COMMITTED"
        if committed and base64.b64decode(payment["digest"]).hex() != digest:  # after a restore an id may have other terms
            terms = payment["detail"]["terms"]
            committed = terms.get("reference") == reference and self.approved(reference, terms)
        outcome = "committed" if committed else "aborted"
        # Its gateway may have yet to claim the order.
        if self.claim(reference, payment_id, digest) and self.write_once("outcomes", reference, outcome) != outcome:
            logging.error("%s has %s, but another outcome was recorded before a restore: correct the record", reference, outcome)
            return
        (self.records / "doubts" / digest).unlink(missing_ok=True)

    def in_doubt(self) -> dict[str, Json]:
        """Returns the payments' ids, by digest."""
        doubts = {path.name: self.read("doubts", path.name) for path in (self.records / "doubts").iterdir()}
        return {digest: json.loads(doubt)["id"] for digest, doubt in doubts.items() if doubt}

    def read(self, table: str, key: str) -> str:
        try:
            return (self.records / table / key).read_text()
        except FileNotFoundError:
            return ""

    def write_once(self, table: str, key: str, value: str) -> str:
        """Returns what the row holds, which is the first value that any gateway wrote."""
        with tempfile.NamedTemporaryFile("w", dir=self.records) as draft:
            draft.write(value)
            draft.flush()
            os.fsync(draft.fileno())
            try:
                os.link(draft.name, self.records / table / key)
            except FileExistsError:
                value = self.read(table, key)
        folder = os.open(self.records / table, os.O_RDONLY)
        try:
            os.fsync(folder)
        finally:
            os.close(folder)
        return value


class Gateway:
    def __init__(self, door: Door, bank: Bank) -> None:
        self.door = door
        self.bank = bank
        self.free_workers = threading.Semaphore(WORKERS)
        self.previewed: dict[str, tuple[float, Future[bool]]] = {}  # by terms: when they were shown, and their look-up

    def listen(self) -> None:
        """Polls for ever. This thread makes no other call, so its connection is always listening."""
        with ThreadPoolExecutor(WORKERS) as workers:
            while True:
                mail = self.door.call("Poll", {"for_member": True, "previews": True}, float("inf"))
                received = time.monotonic()
                self.previewed = {terms: kept for terms, kept in self.previewed.items() if kept[0] > received - PREVIEW_LASTS}
                for invitation in mail.get("invitations", []):
                    self.free_workers.acquire()
                    _, early = self.previewed.pop(json.dumps(invitation["terms"]), (0, None))
                    workers.submit(self.vote, invitation, early, received + invitation.get("remaining_ms", 0) / 1000)
                for preview in mail.get("previews", []):
                    if self.free_workers.acquire(blocking=False):  # a busy gateway does without
                        look_up = workers.submit(self.bank.look_up, preview["terms"])
                        look_up.add_done_callback(lambda _: self.free_workers.release())
                        self.previewed[json.dumps(preview["terms"])] = (received, look_up)
                for payment in mail.get("outcomes", []):
                    if "digest" in payment:
                        self.bank.finish(base64.b64decode(payment["digest"]).hex(), payment)
                if mail.get("leave"):
                    self.door.leave()
                    time.sleep(PAUSE)

    def vote(self, invitation: Json, early: Future[bool] | None, deadline: float) -> None:
        """Uses the look-up of a preview that had the very same terms, if that found the order."""
        try:
            if time.monotonic() < deadline:
                for_member = invitation.get("for_member", False)
                terms = invitation["terms"]
                code = self.bank.screen(terms) if for_member else FORBIDDEN
                if not code and self.bank.signs(terms):  # otherwise it only receives, and books the credit from its feed
                    found_early = early is not None and not early.exception() and early.result()
                    code = "" if (found_early or self.bank.look_up(terms)) and self.bank.prepare(invitation) else FORBIDDEN
                vote = {"id": invitation["id"], "digest": invitation["digest"], "yes": not code, "decline_code": code, "for_member": for_member}
                self.door.call("Vote", vote, deadline)
        except Exception:
            logging.exception("no vote on %s", invitation["id"])
        finally:
            self.free_workers.release()

    def insist(self) -> None:
        """Has the cluster ask the bank about every credit to its accounts. Gateways that start together make the same change."""
        for path in (self.bank.records / "accounts").iterdir():
            try:
                account = self.door.call("GetAccount", {"account": path.name}, float("inf"))
                if not account.get("screened"):
                    self.door.call("SetScreening", {"account": path.name, "screened": True, "replaces": account.get("screening_version", 0)}, float("inf"))
            except Problem as error:
                logging.error("credits to account %s are not screened: %s", path.name, error)

    def recover(self) -> None:
        """Asks about what is still in doubt, for ever. Outcomes can be lost, and so can the gateway that waited for one."""
        while True:
            time.sleep(1)
            for digest, payment_id in self.bank.in_doubt().items():
                try:
                    self.bank.finish(digest, self.door.call("Status", {"id": payment_id, "detail": True}, time.monotonic()))
                except (Problem, OSError) as error:
                    logging.warning("%s is still in doubt: %s", payment_id, error)


def main() -> None:
    if len(sys.argv) < 4:
        sys.exit("usage: gateway.py CREDENTIALS RECORDS HOST:PORT...")
    logging.basicConfig(level=logging.INFO)
    door = Door(Path(sys.argv[1]), sys.argv[3:])
    me = door.call("NewId", {"anchor": 1}, time.monotonic() + 20)["proposer"]  # an id says who made it
    logging.info("listening for member %d", me["member"])
    gateway = Gateway(door, Bank(Path(sys.argv[2]), me["member"]))
    threading.Thread(target=gateway.recover, daemon=True).start()
    threading.Thread(target=gateway.insist, daemon=True).start()
    gateway.listen()


if __name__ == "__main__":
    main()
