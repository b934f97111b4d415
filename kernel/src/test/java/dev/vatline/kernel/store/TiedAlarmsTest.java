package dev.vatline.kernel.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.kernel.rig.MemoryRows;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Timers of moved vats, of which the one with the highest id was set first. */
class TiedAlarmsTest {
    private static final long SETTLED = 1;
    private static final long ARRIVING = 2;

    private final Alarms alarms = new Alarms(new Store(0, new MemoryRows(), 100, 1, 1));
    private final List<Alarms.Alarm> fired = new ArrayList<>();

    static IntStream moments() {
        return IntStream.rangeClosed(0, 6);
    }

    @ParameterizedTest
    @MethodSource("moments")
    void overdueTiesKeepTheirOrderWheneverTheirVatArrives(int rungBefore) {
        List.of(1L, 2L, 3L).forEach(id -> alarms.set(2000, new Alarms.Alarm(Alarms.Kind.NOTICE, SETTLED, id, 0)));
        IntStream.range(0, rungBefore).forEach(_ -> ring());
        List.of(4L, 5L, 6L).forEach(id -> alarms.set(1000, new Alarms.Alarm(Alarms.Kind.NOTICE, ARRIVING, id, 0)));
        while (alarms.dueMillis() != Long.MAX_VALUE) {
            ring();
        }

        assertThat(firedIn(ARRIVING)).containsExactly(6L, 5L, 4L);
        assertThat(firedIn(SETTLED)).containsExactly(3L, 2L, 1L);
    }

    private void ring() {
        long deadlineMillis = alarms.dueMillis();
        Alarms.Alarm alarm = alarms.takeFirst();
        if (alarm.kind() == Alarms.Kind.TIED || !alarms.keepIfTied(deadlineMillis, 100 - alarm.id(), alarm)) {
            fired.add(alarm);
        }
    }

    private List<Long> firedIn(long vat) {
        return fired.stream()
                .filter(alarm -> alarm.vat() == vat)
                .map(Alarms.Alarm::id)
                .toList();
    }
}
