package dev.vatline.kernel.turn;

import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.base.Names;
import dev.vatline.wire.NameIndex;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Trace;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the runtime and clients rely on in names, values, failures and traces. */
class VocabularyTest {
    @ParameterizedTest
    @EnumSource(Names.Kind.class)
    void aNameKeepsItsPartsAtBothEndsOfTheirRanges(Names.Kind kind) {
        for (int kernel : new int[] {0, Names.MAX_KERNELS - 1}) {
            for (long serial : new long[] {0, Names.SERIALS - 1}) {
                long name = Names.of(kernel, serial, kind);

                assertThat(List.of(Names.maker(name), Names.serial(name), Names.kind(name)))
                        .isEqualTo(List.of(kernel, serial, kind));
            }
        }
        assertThatThrownBy(() -> Names.of(3, Names.SERIALS, kind)).hasMessage("kernel 3 has no names left");
        assertThatThrownBy(() -> Names.of(3, -1, kind)).hasMessage("kernel 3 has no names left");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 16, 50})
    void anIndexNumbersEachNameOnceInOrder(int count) {
        long[] names = LongStream.range(0, count).map(i -> 1000 - 4 * i).toArray();
        NameIndex index = new NameIndex();
        for (int i = 0; i < 2 * count; i++) {
            assertThat(index.add(names[i % count])).isEqualTo(i % count);
        }

        assertThat(index.contains(1)).isFalse();
        assertThat(index.finish()).isEqualTo(names);
    }

    @Test
    void valuesAreEqualByTheirContents() {
        long promise = Names.of(3, 1207, Names.Kind.PROMISE);

        assertThat(value("abc", promise))
                .isEqualTo(value("abc", promise))
                .hasSameHashCodeAs(value("abc", promise))
                .isNotIn(value("abd", promise), value("abc"), "abc")
                .doesNotHaveSameHashCodeAs(value("abd", promise))
                .hasToString("3 bytes [p3.1207]");
    }

    @Test
    void onlyAFailureThatSaidItsCallDidNotRunChangesWhenACallReturnsIt() {
        assertThat(Errors.vatEnded().asRan().certainty()).isEqualTo(Outcome.Certainty.THREW);
        assertThat(Errors.vatEnded().asRan().asNotRun()).isEqualTo(Errors.vatEnded());
        assertThat(Errors.unanswered().asRan().certainty()).isEqualTo(Outcome.Certainty.UNKNOWN);
    }

    @Test
    void aTraceKeepsItsIdAndFlagsAndCountsItsDepth() {
        Trace trace = new Trace(1, 2, 3, Trace.SAMPLED | 2);

        assertThat(trace.under(4).under(5)).isEqualTo(new Trace(1, 2, 5, Trace.SAMPLED | 2, 2));
        assertThat(trace.isSampled()).isTrue();
        assertThat(new Trace(1, 2, 3, 2).isSampled()).isFalse();
    }
}
