package dev.vatline.audit.check;

/** What the audit checks. A claim with no cases fails, so those about the run itself show that it was a hard one. */
public enum Claim {
    EXACTLY_ONCE("a saved send is delivered exactly once"),
    SEND_ORDER("order 1: one vat's sends on one reference"),
    REGAINED("order 1: also on an object that it got again"),
    FORK("order 2: a recipient's sends follow the giver's"),
    RESOLUTION("order 3: sends on a promise follow its resolver's"),
    SHORTENING("order 3: sends on the value follow those on the promise"),
    RESOLUTION_FIRST("order 4: the outcome comes before a message through it"),
    RETIREMENT("order 5: resolved promises leave every table"),
    EMPTY_TABLES("with no references, every table is empty"),
    COMPLETION("every result arrives without asking"),
    CERTAINTY("not run, threw and the error's type are true"),
    ATOMIC_TURN("a turn that throws leaves nothing"),
    OVERLOAD("overload neither drops nor reorders, nor deadlocks"),
    HARD_CAP("a connection is cut past its hard cap, and only then"),
    FAIL_STOP("a cut reference stays broken until it is renewed"),
    CLIENT_CUT("a cut client's saved calls run, and no others"),
    KEYS("a repeated key runs once, with the first result"),
    TAKEOVER("a takeover ends the older process"),
    REDELIVERY("a published object gets unanswered calls again, in order"),
    TIMERS("a timer fires once, never early, and not if cancelled"),
    UNIQUE_IDS("unique ids and call ids are never repeated"),
    MONEY("every balance is what the results say"),
    NO_HIDDEN_FAILURE("no unobserved failure, anomaly or logged error"),
    RECOVERY("the cluster recovers from each fault"),
    SAW_PIPELINING("(the run had sends on unresolved promises)"),
    SAW_PACING("(the run had sources that status listed as overloaded)");

    private final String text;

    Claim(String text) {
        this.text = text;
    }

    public String text() {
        return text;
    }
}
