package dev.vatline.audit.check;

import static dev.vatline.audit.check.Records.receipts;
import static dev.vatline.audit.check.Records.violated;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.audit.check.PostEvidence.Kind;
import dev.vatline.audit.vats.Outcome;
import dev.vatline.audit.vats.Receipt;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Records of callers over HTTP, from JavaScript, and with a token that is revoked. */
final class CallerCheckerTest {
    private static final WebReply FIRST = reply(200, "{\"result\":0}");
    private static final WebReply SILENCE = reply(WebReply.NO_ANSWER, "");
    private static final WebReply FAILURE = reply(422, "{\"type\":\"Refusal\"}");

    @Test
    void rejectsAKeyedPostThatRanTwiceOrChangedItsOutcome() {
        assertThat(post(Kind.KEYED, receipts(0), SILENCE, FIRST, FIRST)).isEmpty();
        assertThat(post(Kind.KEYED, receipts(0, 0), SILENCE, FIRST)).containsExactly(Claim.POST_KEYS);
        assertThat(post(Kind.KEYED, receipts(), FIRST)).containsExactly(Claim.POST_KEYS);
        assertThat(post(Kind.KEYED, receipts(0), FIRST, reply(200, "{\"result\":1}")))
                .containsExactly(Claim.POST_KEYS);
        assertThat(post(Kind.KEYED, receipts(0), SILENCE)).containsExactly(Claim.POST_KEYS);
        assertThat(post(Kind.KEYED_FAILURE, receipts(0), FAILURE, FAILURE)).isEmpty();
        assertThat(post(Kind.KEYED_FAILURE, receipts(0, 0), FAILURE, FAILURE)).containsExactly(Claim.POST_KEYS);
    }

    @Test
    void rejectsARequestThatRanUnderAnothersKey() {
        assertThat(post(Kind.KEY_TAKEN, receipts(), reply(409, ""))).isEmpty();
        assertThat(post(Kind.KEY_TAKEN, receipts(0), reply(409, ""))).containsExactly(Claim.POST_KEYS);
        assertThat(post(Kind.KEY_TAKEN, receipts(), FIRST)).containsExactly(Claim.POST_KEYS);
    }

    @Test
    void rejectsAFalseStatus() {
        assertThat(post(Kind.UNKEYED, receipts(0), reply(502, ""))).isEmpty();
        assertThat(post(Kind.UNKEYED, receipts(0, 0), reply(502, ""))).containsExactly(Claim.POST_STATUS);
        assertThat(post(Kind.UNKEYED, receipts(0), reply(503, ""))).containsExactly(Claim.POST_STATUS);
        assertThat(post(Kind.UNKEYED, receipts(), FIRST)).containsExactly(Claim.POST_STATUS);
    }

    @Test
    void rejectsASessionWhoseCallsAreNotAPrefixWithAllThatWereSaved() {
        assertThat(session(2, 4, receipts(0, 1, 2))).isEmpty();
        assertThat(session(2, 4, receipts(0, 2))).containsExactly(Claim.JAVASCRIPT);
        assertThat(session(2, 4, receipts(1, 0))).containsExactly(Claim.JAVASCRIPT);
        assertThat(session(2, 4, receipts(0, 1, 1))).containsExactly(Claim.JAVASCRIPT);
        assertThat(session(2, 4, receipts(0))).containsExactly(Claim.JAVASCRIPT);
    }

    @Test
    void rejectsACallThatRanTooLateOrAgainstItsOutcome() {
        assertThat(session(0, 2, receipts(0, 1, 2))).containsExactly(Claim.JAVASCRIPT);
        assertThat(session(0, 4, receipts(0, 1, 2, 3))).containsExactly(Claim.JAVASCRIPT);
        assertThat(session(0, 4, receipts())).containsExactly(Claim.JAVASCRIPT);
    }

    @Test
    void rejectsHalfOfARequest() {
        assertThat(violated(new TogetherEvidence(receipts(0, 1), receipts(0, 1))))
                .isEmpty();
        assertThat(violated(new TogetherEvidence(receipts(0, 1), receipts(0)))).containsExactly(Claim.TOGETHER);
        assertThat(violated(new TogetherEvidence(receipts(-1, 0), receipts(0)))).containsExactly(Claim.TOGETHER);
    }

    @Test
    void rejectsAnAnswerThatTheManualDoesNotGive() {
        assertThat(violated(new Answer(Claim.REVOCATION, "a status", 401, 401))).isEmpty();
        assertThat(violated(new Answer(Claim.REVOCATION, "a status", 401, 200))).containsExactly(Claim.REVOCATION);
    }

    private static Set<Claim> session(int atLeast, int atMost, List<Receipt> receipts) {
        Outcome unknown = new Outcome("UNKNOWN", "SessionEnded");
        List<Outcome> told = List.of(Outcome.SUCCEEDED, unknown, unknown, new Outcome("NOT_RUN", "SessionEnded"));
        return violated(new SessionEvidence(Claim.JAVASCRIPT, atLeast, atMost, told, receipts));
    }

    private static Set<Claim> post(Kind kind, List<Receipt> receipts, WebReply... replies) {
        return violated(new PostEvidence(List.of(new PostEvidence.Request(kind, List.of(replies))), receipts));
    }

    private static WebReply reply(int status, String body) {
        return new WebReply("eu-1", status, body);
    }
}
