package dev.vatline.audit.check;

import dev.vatline.audit.vats.Receipt;
import java.util.Collections;
import java.util.List;

/** Requests to the web ports, whose notes are numbered by their places in the list, and what the target received. */
public record PostEvidence(List<Request> requests, List<Receipt> receipts) implements Evidence {
    /** What a request asks for. */
    public enum Kind {
        KEYED,
        /** Its call keeps the note and fails. */
        KEYED_FAILURE,
        /** It has the key of another request, which has been answered. */
        KEY_TAKEN,
        UNKEYED
    }

    /** Each attempt at one request. One without a key is sent once. */
    public record Request(Kind kind, List<WebReply> replies) {}

    @Override
    public void judge(Verdict verdict) {
        List<Integer> received = Deliveries.ids(receipts);
        for (int id : Deliveries.upTo(requests.size())) {
            Request request = requests.get(id);
            int times = Collections.frequency(received, id);
            String result = "{\"result\":" + received.indexOf(id) + "}";
            List<WebReply> answers = request.replies.stream()
                    .filter(reply -> !reply.callsForRetry())
                    .toList();
            boolean agree = answers.stream().map(WebReply::body).distinct().count() == 1;
            boolean succeeded = agree
                    && answers.stream()
                            .allMatch(reply ->
                                    reply.status() == 200 && reply.body().equals(result));
            boolean holds = switch (request.kind) {
                case KEYED -> times == 1 && succeeded;
                case KEYED_FAILURE -> times == 1 && agree && allAre(answers, 422, "\"Refusal\"");
                case KEY_TAKEN -> times == 0 && allAre(answers, 409, "");
                case UNKEYED ->
                    answers.isEmpty() ? times <= (allAre(request.replies, 503, "") ? 0 : 1) : times == 1 && succeeded;
            };
            verdict.check(
                    request.kind == Kind.UNKEYED ? Claim.POST_STATUS : Claim.POST_KEYS,
                    holds,
                    () -> "note " + id + " of " + received + ": " + request);
            if (request.kind == Kind.KEYED && answers.size() < request.replies.size()) {
                verdict.saw(Claim.SAW_POST_RETRY);
            }
        }
    }

    private static boolean allAre(List<WebReply> replies, int status, String text) {
        return !replies.isEmpty()
                && replies.stream()
                        .allMatch(reply ->
                                reply.status() == status && reply.body().contains(text));
    }
}
