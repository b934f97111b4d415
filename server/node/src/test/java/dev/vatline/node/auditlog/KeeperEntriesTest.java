package dev.vatline.node.auditlog;

import static dev.vatline.values.directory.AuditRetention.DROPPED;
import static dev.vatline.values.directory.AuditRetention.SHARE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.store.OfflineRows;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.values.directory.AuditEntry;
import dev.vatline.values.directory.AuditRetention;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeeperEntriesTest {
    /** Fifteen entries with it fit in a share. */
    private static final String LARGE = "x".repeat((int) (SHARE_BYTES / 16));

    private final OfflineRows rows = new OfflineRows(null);
    private final KeeperEntries log = new KeeperEntries(rows, (byte) 20, (byte) 21);
    private long nowMillis;

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void aFloodOfCopiesPushesOutOnlyItsOwnKindAndOneNoteCountsThose(long seed) {
        var random = new SplittableRandom(seed);
        List<AuditEntry> others = new ArrayList<>();
        for (int number = 0; number < 60; number++) {
            for (int more = number < 10 ? random.nextInt(700) : 0; more > 0; more--) {
                others.add(random.nextBoolean() ? add("ann", "quota", "", "") : add("bob", "token create", "", ""));
            }
            // A new leader adds the latest again.
            log.add(add("ann", "token create", "token-" + number, LARGE));
        }

        List<AuditEntry> left = readAll();
        assertThat(left.stream().filter(entry -> entry.detail().isEmpty())).isEqualTo(others);
        assertThat(left.stream().filter(entry -> entry.detail().equals(LARGE)).map(AuditEntry::subject))
                .isEqualTo(IntStream.range(45, 60).mapToObj(it -> "token-" + it).toList());
        assertThat(left.stream().filter(entry -> entry.action().equals(DROPPED)))
                .extracting(note -> note.who() + " " + note.subject() + ": " + note.detail())
                .containsExactly("ann token create: 45 up to this time, to keep the latest 16 MiB");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void entriesOfOneMillisecondWithTheSameNumberAreAllKeptWithTheirOwnOutcomes(boolean areCopies) {
        KeeperEntries part = areCopies ? log : new KeeperEntries(rows);
        List<AuditEntry> started = Stream.of("AaAa", "AaBB", "BBAa")
                .map(vat -> new AuditEntry(1, "ann", "end", vat, "", AuditEntry.STARTED))
                .toList();
        assertThat(started)
                .extracting(AuditEntry::number)
                .containsOnly(started.getFirst().number());
        started.forEach(part::add);
        AuditEntry ended = started.get(1).ending(AuditEntry.DONE);
        part.add(ended);

        List<AuditEntry> all = List.of(started.getFirst(), ended, started.getLast());
        assertThat(part.read(new AdminRequest.ReadEntries(0, 0)).entries()).isEqualTo(all);
        assertThat(started.stream().flatMap(part::linesOf).map(AuditRetention.Line::entry))
                .isEqualTo(all);
        assertThat(part.linesOf(new AuditEntry(1, "ann", "end", "BBBB", "", AuditEntry.DONE)))
                .isEmpty();
    }

    @Test
    void anOriginalPushesNothingOutOfItsFullShare() {
        var own = new KeeperEntries(rows);
        List<AuditEntry> entries = IntStream.range(0, 17)
                .mapToObj(number -> new AuditEntry(number + 1, "ann", "token revoke", "", LARGE, AuditEntry.DONE))
                .toList();
        entries.forEach(own::add);

        assertThat(own.hasRoomFor(entries.getFirst())).isFalse();
        assertThat(own.read(new AdminRequest.ReadEntries(0, 0)).entries()).startsWith(entries.getFirst());
    }

    @Test
    void aFloodOfOriginalsPushesOutOnlyThoseThatArePastTheirNinetyDays() {
        var own = new KeeperEntries(rows);
        long day = Duration.ofDays(1).toMillis();
        IntStream.range(0, 5).forEach(number -> own.add(quota(day + number)));
        IntStream.range(0, 10).forEach(number -> own.add(quota(3 * day + number)));
        assertThat(own.hasRoomFor(quota(91 * day))).isFalse();

        long timeMillis = 92 * day;
        while (own.hasRoomFor(quota(timeMillis))) {
            own.add(quota(timeMillis++));
        }

        assertThat(timeMillis - 92 * day).isBetween(5L, 6L);
        assertThat(own.read(new AdminRequest.ReadEntries(0, 0)).entries())
                .extracting(entry -> entry.action() + " " + entry.timeMillis())
                .startsWith(DROPPED + " " + (day + 4), "quota " + 3 * day);
    }

    @Test
    void endsAreRefusedOnlyPastAGibibyte() {
        var own = new KeeperEntries(rows);
        var end = new AuditEntry(1, "ann", "end", "vat", "", AuditEntry.DONE);
        var start = new AuditRetention.Key(0, 0);
        String name = AuditRetention.shareOf("end", "ann");

        own.setShare(name, new AuditRetention.Share(start, (1 << 30) - 100, 0, start));
        assertThat(own.hasRoomFor(end)).isTrue();
        own.add(end);
        assertThat(own.hasRoomFor(end)).isFalse();
    }

    private static AuditEntry quota(long timeMillis) {
        return new AuditEntry(timeMillis, "ann", "quota", "", LARGE, AuditEntry.DONE);
    }

    @Test
    void entriesThatExpireLeaveNothingOfTheirShare() {
        IntStream.range(0, 17).forEach(_ -> add("ann", "quota", "", LARGE));
        nowMillis += Duration.ofDays(3654).toMillis();
        List<AuditEntry> recent =
                IntStream.range(0, 8).mapToObj(_ -> add("bob", "quota", "", "")).toList();

        assertThat(readAll()).isEqualTo(recent);
        assertThat(rows.keys(new byte[0], new byte[] {-1}, 100)).hasSize(recent.size() + 1);
    }

    private AuditEntry add(String who, String action, String subject, String detail) {
        var entry = new AuditEntry(++nowMillis, who, action, subject, detail, AuditEntry.DONE);
        log.add(entry);
        return entry;
    }

    private List<AuditEntry> readAll() {
        List<AuditEntry> all = new ArrayList<>();
        AdminReply.Entries page = log.read(new AdminRequest.ReadEntries(0, 0));
        while (all.addAll(page.entries())) {
            page = log.read(new AdminRequest.ReadEntries(page.nextMillis(), page.nextNumber()));
        }
        return all;
    }
}
