package dev.vatline.audit.check;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One lane of a service.
 *
 * @param answers what its caller got, by the calls' numbers
 * @param attempts as the outside recorded them
 */
public record ServiceEvidence(String lane, List<String> answers, List<Attempt> attempts) implements Evidence {
    /** One arrival of a call, and the answer that it was to get. */
    public record Attempt(int number, String key, String answer) {}

    @Override
    public void judge(Verdict verdict) {
        List<Integer> firsts = attempts.stream().map(Attempt::number).distinct().toList();
        verdict.check(
                Claim.SERVICE_ORDER,
                firsts.equals(IntStream.range(0, answers.size()).boxed().toList()),
                () -> lane + " had " + firsts);
        Map<Integer, List<Attempt>> byCall = attempts.stream().collect(Collectors.groupingBy(Attempt::number));
        for (int number = 0; number < answers.size(); number++) {
            String answer = answers.get(number);
            List<Attempt> own = byCall.getOrDefault(number, List.of());
            List<String> keys = own.stream().map(Attempt::key).distinct().toList();
            verdict.check(
                    Claim.SERVICE_ANSWER,
                    keys.size() == 1 && own.stream().anyMatch(attempt -> attempt.answer.equals(answer)),
                    () -> lane + " got " + answer + " from " + own);
            keys.forEach(key -> verdict.checkUnique(Claim.SERVICE_ANSWER, key));
            if (own.size() > 1) {
                verdict.saw(Claim.SAW_SERVICE_REPEAT);
            }
        }
    }
}
