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
    LIVE_CYCLES("a cycle that is in use is never collected"),
    DEAD_CYCLES("a cycle that nothing can reach is collected"),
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
    TOGETHER("calls sent together are saved together or not at all"),
    RUNAWAY("a turn past a limit is undone, and its vat goes on"),
    BACKLOG("a backlog larger than the heap drains whole and in order"),
    LARGE_VALUES("a large value arrives whole, once and in its place"),
    TRIPS("ten hops cost eleven trips, and a later call two"),
    SERVICE("what does not need a lost region goes on"),
    UPGRADE_IN_FLIGHT("calls, steps and timers run once through upgrades"),
    UPGRADE_VERSION("every vat has switched when the command returns"),
    UPGRADE_STATE("renamed, added and removed fields keep their values"),
    UPGRADE_GUARDS("an unfit upgrade is refused, and one out of reach waits"),
    MEMBERSHIP("replicas are where a change of nodes should leave them"),
    MEMBERSHIP_GUARDS("an unsafe change of nodes is refused"),
    PLACEMENT("a change of placement puts the replicas where it says"),
    MOVE("a moved vat is where it was sent, and its references stay equal"),
    RETIRED_KERNEL("a retired kernel is gone, and no vat is listed in it"),
    PARKED("a parked step holds its object until it is retried or failed"),
    ABANDON("abandoning frees the lost names, and keeps the others"),
    ABANDON_ORDER("nothing runs that had to follow a lost call"),
    ABANDON_OUTCOME("every call through a lost kernel gets a true outcome"),
    LOST_KEYS("a key that may be lost is refused, and none runs again"),
    BACKUP_CUT("a restored cluster finishes each call once, in order"),
    BACKUP_MOMENT("a backup has what had committed, and nothing later"),
    BACKUP_FAILURE("a failed backup leaves no files, and a damaged one is found"),
    RESTORED_SESSIONS("a restore keeps keys and published objects, and no token"),
    POST_KEYS("a keyed POST runs once, with one outcome on any node"),
    POST_STATUS("a POST's status is true"),
    JAVASCRIPT("JavaScript's calls run in order, as a prefix with all saved"),
    JAVASCRIPT_RIDES_OUT("a JavaScript session rides out other nodes' faults"),
    TOKEN_REACH("a token reaches only its names, and cannot administer"),
    REVOCATION("a revoked token is cut off on every node, for good"),
    TOKEN_HOLDER("keys belong to the token's holder"),
    AUDIT_LOG("the audit log lists each operator's change once"),
    NO_HIDDEN_FAILURE("no unobserved failure, anomaly or logged error"),
    RECOVERY("the cluster recovers from each fault"),
    SAW_PIPELINING("(the run had sends on unresolved promises)"),
    SAW_PACING("(the run had sources that status listed as overloaded)"),
    SAW_OVERLAP("(the run had faults that overlapped)"),
    SAW_REGION_CUT("(the run had calls that waited for a region)"),
    SAW_LOSS("(the run had routes that a lost region cut midway)"),
    SAW_RETIRING("(the run had retirements that outlasted a fault)"),
    SAW_VERSIONS("(the run had laps that spanned two versions)"),
    SAW_POST_RETRY("(the run had keyed POSTs that went unanswered)"),
    SAW_SOCKET_END("(the run had JavaScript sessions that ended midway)");

    private final String text;

    Claim(String text) {
        this.text = text;
    }

    public String text() {
        return text;
    }
}
