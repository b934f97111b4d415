package dev.vatline.audit.check;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * What one subscriber got from one vat.
 *
 * @param keys of the requests that the vat ran and did not undo, in their order
 * @param holder who sent them
 * @param isDirect whether that holder called this vat itself
 */
public record TopicEvidence(
        String subscriber, String vat, List<String> keys, String holder, boolean isDirect, List<Entry> entries)
        implements Evidence {
    /** One arrival of an entry. Its caller is a holder, a key and whether it was direct. */
    public record Entry(String id, long number, String key, long count, List<Object> caller) {}

    @Override
    public void judge(Verdict verdict) {
        Map<Long, Entry> firsts = new LinkedHashMap<>();
        for (Entry entry : entries) {
            Entry first = firsts.putIfAbsent(entry.number, entry);
            if (first != null) {
                verdict.saw(Claim.SAW_ENTRY_REPEAT);
                verdict.check(Claim.TOPIC_REPEATS, first.equals(entry), () -> vat + " gave " + first + " and " + entry);
            } else {
                verdict.checkUnique(Claim.TOPIC_REPEATS, List.of(subscriber, entry.id));
            }
            verdict.check(
                    Claim.CALLER,
                    entry.caller.equals(List.of(holder, entry.key, isDirect)),
                    () -> vat + " gave " + entry);
        }
        List<String> due = IntStream.range(0, keys.size())
                .mapToObj(index -> (index + 1) + " " + (index + 1) + " " + keys.get(index))
                .toList();
        List<String> given = firsts.values().stream()
                .map(entry -> entry.number + " " + entry.count + " " + entry.key)
                .toList();
        verdict.check(
                Claim.TOPIC_ENTRIES,
                due.equals(given),
                () -> subscriber + " had " + given + " of " + vat + ", for " + due);
    }
}
