package dev.vatline.simulator.log;

import dev.vatline.log.LogTuning;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A region is destroyed while a replica moves within it, so two disks are lost at once. */
final class LostRegionTest {
    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "2, false", "2, true"})
    void noMomentOfTheMoveNeedsAnOperator(int from, boolean returnsAtOnce) {
        for (int millis = 0; millis < 1500; millis += 20) {
            Group group = new Group(millis, 3, 6, LogTuning.TINY);
            group.regions =
                    IntStream.range(0, 6).mapToObj(id -> "region " + id % 3).toList();
            group.delayNanos = 30_000_000;
            List<Machine> region = List.of(group.machine(from), group.machine(from + 3));
            group.founders.forEach(id -> group.machine(id).start());
            group.awaitHealth();
            group.want(group.founders.stream()
                    .map(id -> id == from ? from + 3 : id)
                    .toList());
            region.getLast().start();
            for (int passed = 0; passed < millis; passed += 20) {
                group.machines.forEach(Machine::write);
                group.run(20);
            }

            region.forEach(Machine::destroy);
            if (!returnsAtOnce) {
                group.run(2000);
                group.commit(1);
            }
            region.forEach(Machine::start);
            group.awaitHealth();
            group.checkEveryReplica();
        }
    }
}
