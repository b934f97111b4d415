package dev.vatline.kernel.turn;

import dev.vatline.base.Limits;
import dev.vatline.base.Names;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;

/** The failures that the kernel itself causes. Programs can rely on their types. */
public final class Errors {
    private static final String ORIGIN = "kernel";
    private static final String STOPPED_NODE = "StoppedNode";

    private static final String OVER_QUOTA = "OverQuota";

    private Errors() {}

    public static Outcome.Failure overQuota(String vat, long savedBytes, long quotaBytes) {
        return notRun(
                OVER_QUOTA,
                "the vat %s has saved %d bytes, and may not grow past %d: see `vatline quota`"
                        .formatted(vat, savedBytes, quotaBytes));
    }

    /** False for another vat's failure, which this one has only passed on. */
    public static boolean isOverQuota(Outcome.Failure failure, String vat) {
        return failure.type().equals(OVER_QUOTA) && failure.message().startsWith("the vat " + vat + " has saved ");
    }

    public static Outcome.Failure notCallable() {
        return notRun("NotCallable", "the target of the call is not an object");
    }

    public static Outcome.Failure noSuchTarget(long name) {
        return notRun("NoSuchTarget", Names.show(name) + " does not exist");
    }

    public static Outcome.Failure vatEnded() {
        return notRun("VatEnded", "the vat or client session that had this object has ended");
    }

    public static Outcome.Failure unanswered() {
        return unknown("VatEnded", "the client session ended after it was given the call, and before it answered");
    }

    /** That process may have run the call before it could answer. */
    public static Outcome.Failure exporterEnded() {
        return unknown("NoSuchObject", "the process that exported this object has ended");
    }

    public static Outcome.Failure waitsForItself() {
        return notRun("Cycle", "the call was waiting for its own result");
    }

    public static Outcome.Failure deadlock() {
        return unknown("Cycle", "the promise could be resolved only by steps or calls that were waiting for it");
    }

    public static Outcome.Failure cycle() {
        return unknown("Cycle", "the promise was resolved to itself, directly or through other promises");
    }

    public static Outcome.Failure resolverDropped() {
        return unknown("ResolverDropped", "the promise's resolver was let go without being used");
    }

    public static Outcome.Failure brokenByOperator(String reason) {
        return unknown("BrokenByOperator", reason);
    }

    /** For a parked turn. It says what had parked it. */
    public static Outcome.Failure failedByOperator(String reason, Outcome.Failure cause) {
        String message = reason + " (it was parked by " + cause.type() + ": " + cause.message() + ")";
        return new Outcome.Failure(Outcome.Certainty.THREW, "FailedByOperator", message, cause.origin());
    }

    /** For a turn that is parked without running. Only an operator has it run again. */
    public static Outcome.Failure stoppedNode(String reason, String origin) {
        return new Outcome.Failure(
                Outcome.Certainty.NOT_RUN, STOPPED_NODE, "the turn was not run again, because " + reason, origin);
    }

    public static boolean isStoppedNode(Outcome.Failure failure) {
        return failure.type().equals(STOPPED_NODE);
    }

    /** For a call that would have had to go to such a kernel. */
    public static Outcome.Failure abandoned(int kernel) {
        return notRun("Abandoned", "kernel " + kernel + " was lost, and an operator has abandoned it");
    }

    public static Outcome.Failure outcomeLost() {
        return unknown(
                "Abandoned", "the outcome depended on a kernel that was lost, and that an operator has abandoned");
    }

    public static Outcome.Failure stranded() {
        return notRun(
                "Stranded",
                "calls on this reference had to follow something that was lost with an abandoned kernel: renew it, or let it go");
    }

    /** Whether a failure is that of a call which was lost or stranded with an abandoned kernel. */
    public static boolean isOfLoss(Outcome.Failure failure) {
        return failure.type().equals(outcomeLost().type())
                || failure.type().equals(stranded().type());
    }

    /** The directory then chooses another target for the move. */
    public static Outcome.Failure targetIsRetiring(int kernel) {
        return moveFailed("kernel " + kernel + " is being retired");
    }

    /** The vat stays where it was, and is unharmed. */
    public static Outcome.Failure moveFailed(String why) {
        return unknown("MoveFailed", "the vat was not moved, because " + why);
    }

    public static Outcome.Failure pathTooLong() {
        return unknown("PathTooLong", "the promise resolves through more than " + Limits.PATH_PROMISES + " others");
    }

    public static Outcome.Failure tooLarge() {
        return notRun(
                "TooLarge",
                "with the settled promises that it mentions, the value is over " + Limits.FRAME_BYTES + " bytes");
    }

    public static Outcome.Failure connectionCut(String connection, String what, String cap) {
        return notRun("ConnectionCut", connection + " was cut, because " + what + " passed the cap of " + cap);
    }

    /** For a turn or a request that broke a rule of {@link Act}. */
    public static Outcome.Failure illegalAct(String why) {
        return notRun("IllegalAct", why);
    }

    public static Outcome.Failure notAllowed(String why) {
        return notRun("NotAllowed", why);
    }

    /** For a turn or a request that passed one of the {@link Limits}. */
    public static Outcome.Failure overLimit(String what, long size, long limit) {
        return notRun("TooLarge", what + " is " + size + ", and the limit is " + limit);
    }

    public static Outcome.Failure entryTooHeavy() {
        return notRun(
                "TooLarge", "handing out the promises of this feed's entry needs a larger heap than this node has");
    }

    public static Outcome.Failure tooManyReferences(long limit) {
        return notRun(
                "TooLarge",
                "this node's heap lets one turn save %d different references, or send half as many".formatted(limit));
    }

    private static Outcome.Failure notRun(String type, String message) {
        return new Outcome.Failure(Outcome.Certainty.NOT_RUN, type, message, ORIGIN);
    }

    private static Outcome.Failure unknown(String type, String message) {
        return new Outcome.Failure(Outcome.Certainty.UNKNOWN, type, message, ORIGIN);
    }

    /** Whether a failure says that something was lost with an abandoned kernel. */
    public static boolean isLoss(Outcome.Failure failure) {
        return failure.type().equals(outcomeLost().type())
                || failure.type().equals(stranded().type());
    }
}
