package dev.vatline.node.ahead;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Rows;
import dev.vatline.log.Leadership;
import dev.vatline.log.TentativeBatches;
import dev.vatline.log.store.OfflineRows;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Founding;
import dev.vatline.node.metadata.Layout;
import dev.vatline.node.metadata.Placement;
import dev.vatline.node.metadata.Self;
import dev.vatline.node.peer.AbortedBatches;
import dev.vatline.platform.Address;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A new leader inherits tentative batches, so its rows know nothing of the flag that they raised. */
class RollbackTest {
    private static final long OLD_TERM = 1;
    private static final BatchId NEED = new BatchId(1, 1, 5);

    private final ClusterMetadata metadata = Founding.metadata(
            "test",
            new Layout(3, Placement.REGION, 1),
            Tokens.digest("secret"),
            Stream.of("a", "b", "c")
                    .map(name -> new Founding.Founder(name, "east", new Address(name, 1)))
                    .toList());
    private final Fates fates = new Fates(0, new Self("a", metadata), (_, _, _, _, _) -> {});
    private final Rows rows = new OfflineRows(null);
    private final List<byte[]> notes = new ArrayList<>();
    private final Leadership log = (Leadership) Proxy.newProxyInstance(
            Leadership.class.getClassLoader(),
            new Class<?>[] {Leadership.class, TentativeBatches.class},
            (self, method, arguments) -> switch (method.getName()) {
                case "rows" -> rows;
                case "tentative" -> self;
                case "inherited" -> notes;
                case "commit" -> notes.add((byte[]) arguments[0]);
                default -> throw new UnsupportedOperationException(method.getName());
            });

    @Test
    void aFlagInAnUndecidedBatchMakesItTellTheMapWhereTheTermEnded() {
        BatchLog last = new MarkedLog(log);
        last.commit(new UndecidedBatch(OLD_TERM, 1, List.of(NEED), List.of(NEED), 0, true), false, () -> {});
        last.commit(new UndecidedBatch(OLD_TERM, 2, List.of(), List.of(NEED), 2, true), false, () -> {});

        Rollback rollback = new Rollback(log, OLD_TERM + 1, fates);

        assertThat(rollback.owesAbortedBatches()).isTrue();
        assertThat(rollback.aborted().ends()).containsExactly(new AbortedBatches.End(OLD_TERM, 2));
    }

    @Test
    void aLeaderThatOnlyTookEarlyPacketsLeavesNothingToTellTheMap() {
        new MarkedLog(log)
                .commit(new UndecidedBatch(OLD_TERM, 1, List.of(NEED), List.of(NEED), 0, false), false, () -> {});

        Rollback rollback = new Rollback(log, OLD_TERM + 1, fates);

        assertThat(rollback.owesAbortedBatches()).isFalse();
        assertThat(rollback.awaited()).containsExactly(NEED);
    }
}
