package dev.vatline.node;

import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.VatMove;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.balance.VatChoice;
import dev.vatline.node.drive.KernelDriver;
import dev.vatline.node.load.ListedMove;
import dev.vatline.node.load.LoadHistory;
import dev.vatline.node.load.ShedOrder;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.platform.Loop;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;

/** Carries out one kernel's orders to give vats away, and tells of every vat that leaves it, for whatever reason. */
final class VatShedder {
    private static final int ROUNDS_PER_SECOND = 20;

    /** The host takes a few turns for each, and lookups wait behind those. */
    private static final int MOST_IN_A_ROUND = 256;

    /** A vat that was asked and has stayed cannot move, or not then. It is passed over for this long. */
    private static final long FIXED_MILLIS = 600_000;

    /** Vats that leave for the same kernel and reason, in seconds that follow each other, are told of together. */
    private record Way(int to, String reason) {}

    private record Departures(String firstName, int count) {}

    private final KernelDriver driver;
    private final Loop loop;
    private final Consumer<ListedMove> log;
    private final Queue<VatChoice> chosen = new ArrayDeque<>();
    private final Set<Long> asked = new HashSet<>();
    private final Map<Way, Departures> untold = new LinkedHashMap<>();
    private long askedMillis;
    private String reason = "";
    private double sharePerSecond;
    private double allowedShare;
    private boolean isAsking;

    VatShedder(KernelDriver driver, Loop loop, Consumer<ListedMove> log) {
        this.driver = driver;
        this.loop = loop;
        this.log = log;
    }

    /** Replaces what is left of the last order. */
    void take(ShedOrder order) {
        if (loop.steadyMillis() - askedMillis > FIXED_MILLIS) {
            asked.clear();
        }
        chosen.clear();
        driver.tell(kernel ->
                chosen.addAll(VatChoice.of(order, kernel.busiestVats(Integer.MAX_VALUE), asked, this::savedBytes)));
        reason = order.reason();
        boolean isBehind = driver.behindNanos() / 1_000_000 >= LoadHistory.BEHIND_MILLIS;
        sharePerSecond = chosen.stream().mapToDouble(VatChoice::share).sum()
                / (isBehind ? ShedOrder.SECONDS_IF_BEHIND : ShedOrder.SECONDS);
        allowedShare = 0;
        tick();
        if (!isAsking) {
            driver.tell(this::askMore);
        }
    }

    /** Once a second. */
    void tick() {
        noteDepartures(driver.kernel().takeDepartures());
    }

    private long savedBytes(long vat) {
        return driver.kernel().examine(Query.of(Range.row(Space.SAVED_SIZES, vat, 0))).facts().stream()
                .mapToLong(fact ->
                        fact instanceof Fact.Sizes sizes ? sizes.totals().bytes() : 0)
                .sum();
    }

    private void askMore(Kernel kernel) {
        allowedShare = Math.min(allowedShare, 0) + sharePerSecond / ROUNDS_PER_SECOND;
        for (int count = 0;
                count < MOST_IN_A_ROUND && allowedShare > 0 && !chosen.isEmpty() && kernel.hasRoomToMove();
                count++) {
            VatChoice choice = chosen.remove();
            allowedShare -= choice.share();
            askedMillis = asked.isEmpty() ? loop.steadyMillis() : askedMillis;
            asked.add(choice.vat());
            kernel.askToMove(choice.vat(), choice.to());
        }
        isAsking = !chosen.isEmpty();
        if (isAsking) {
            loop.schedule(1_000_000_000 / ROUNDS_PER_SECOND, () -> driver.tell(this::askMore));
        }
    }

    private void noteDepartures(List<VatMove> departed) {
        for (VatMove move : departed) {
            untold.merge(
                    new Way(move.target(), asked.remove(move.vat()) ? reason : "it was asked for"),
                    new Departures(move.name(), 1),
                    (earlier, _) -> new Departures(earlier.firstName, earlier.count + 1));
        }
        if (departed.isEmpty()) {
            untold.forEach((way, vats) -> log.accept(new ListedMove(
                    loop.wallMillis(),
                    ListedMove.Kind.VATS,
                    vats.firstName + (vats.count == 1 ? "" : " and " + (vats.count - 1) + " more"),
                    ClusterMetadata.show(driver.id()),
                    ClusterMetadata.show(way.to),
                    way.reason)));
            untold.clear();
        }
    }
}
