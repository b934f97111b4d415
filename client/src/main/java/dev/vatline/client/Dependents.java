package dev.vatline.client;

import dev.vatline.wire.session.FromClient;
import dev.vatline.wire.session.ToClient;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The promises that cannot settle before this client answers a call, for the calls that a relay has asked about. The loop owns it. */
final class Dependents {
    private static final int MOST_PIPELINED = 32;

    /** By call. A list is empty until the kernel has said. */
    private final Map<Long, List<Long>> promises = new HashMap<>();

    private final List<FromClient> questions = new ArrayList<>();

    /** For the result of a call on a target: the latest of the unsettled promises that it is pipelined on. */
    static long[] pipelineAfter(Held target) {
        long[] earlier = target.pipeline;
        long[] all = Arrays.copyOfRange(earlier, earlier.length == MOST_PIPELINED ? 1 : 0, earlier.length + 1);
        all[all.length - 1] = target.claim.kernelName;
        return all;
    }

    /** By the kernel's names. */
    List<Long> of(long call) {
        return promises.computeIfAbsent(call, _ -> {
            questions.add(new FromClient.AskDependents(call));
            return List.of();
        });
    }

    List<FromClient> takeQuestions() {
        List<FromClient> taken = List.copyOf(questions);
        questions.clear();
        return taken;
    }

    void heard(ToClient.Dependents answer) {
        promises.replace(answer.call(), answer.promises());
    }

    void answered(long call) {
        promises.remove(call);
    }

    /** The last one may have lost a question. */
    void connectionOpened() {
        promises.clear();
        questions.clear();
    }
}
