package dev.vatline.client;

/**
 * Finds the decisions that may complete an answer. An answer can depend on any promise that was used before it, by a route that the
 * client cannot see. It has itself followed the sends before it, so such a decision follows the rest. The loop owns it.
 */
final class Answers {
    static final long NEVER = Long.MAX_VALUE;

    /** An answer's number among all the work, once it has been given. */
    static final class Next {
        private long number = NEVER;
    }

    private Next next = new Next();

    void given(long number) {
        next.number = number;
        next = new Next();
    }

    /** Notes the promises that some work uses. Returns the number of the first answer that it may complete, or {@link #NEVER}. */
    long note(Work work) {
        if (work instanceof Work.AfterSends answer) {
            answer.mentions().forEach(this::use);
        }
        if (!(work instanceof Draft draft)) {
            return NEVER;
        }
        long first = NEVER;
        for (Draft.Step step : draft.steps) {
            step.mentions().forEach(this::use);
            if (step instanceof Draft.Call call) {
                use(call.target());
            } else if (step instanceof Draft.Resolve resolve) {
                first = Math.min(first, firstCompletedBy(resolve.resolver()));
            }
        }
        return first;
    }

    /** Whoever gave the client a resolver has been waiting all along. */
    private static long firstCompletedBy(Held resolver) {
        if (resolver.own == null) {
            return 0;
        }
        return resolver.own.firstAnswer == null ? NEVER : resolver.own.firstAnswer.number;
    }

    private void use(Held held) {
        if (held.own != null && held.own.firstAnswer == null) {
            held.own.firstAnswer = next;
        }
    }
}
