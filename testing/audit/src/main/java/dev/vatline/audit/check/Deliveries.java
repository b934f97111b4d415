package dev.vatline.audit.check;

import dev.vatline.audit.vats.Receipt;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Checks that several kinds of evidence share. */
final class Deliveries {
    private Deliveries() {}

    static List<Integer> ids(List<Receipt> receipts) {
        return receipts.stream().map(Receipt::id).toList();
    }

    static List<Integer> upTo(int count) {
        return IntStream.range(0, count).boxed().toList();
    }

    /** Each note that was sent came once, and no other came. */
    static void checkOnce(Verdict verdict, Claim claim, List<Integer> sent, List<Integer> received, Evidence trial) {
        Stream.concat(sent.stream(), received.stream()).distinct().forEach(id -> {
            int times = Collections.frequency(received, id);
            verdict.check(
                    claim, times == 1 && sent.contains(id), () -> "note " + id + " came " + times + " times: " + trial);
        });
    }
}
