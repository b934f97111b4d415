package dev.vatline.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DecoderTest {
    @ParameterizedTest
    @ValueSource(longs = {0, 127, 128, 16_383, 16_384, Integer.MAX_VALUE, Long.MAX_VALUE, -1, Long.MIN_VALUE})
    void anyNumberComesBackInSevenBitsAByte(long number) {
        byte[] bytes = new Encoder(0).number(number).finish();

        assertThat(Decoder.whole(bytes, Decoder::number)).isEqualTo(number);
        assertThat(bytes).hasSize(Math.max(1, Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(number), 7)));
    }

    @Test
    void anEncoderGrowsAndCanBeUsedAgain() {
        Encoder out = new Encoder(0);
        for (int length : new int[] {0, 1, 11, 300, 1 << 20, 5}) {
            byte[] bytes = new byte[length];
            new SplittableRandom(length).nextBytes(bytes);
            int size = out.tag(0xFF).bytes(bytes).text("é").size();
            Decoder in = new Decoder(out.finish());

            assertThat(in.remaining()).isEqualTo(size);
            assertThat(in.tag()).isEqualTo(0xFF);
            assertThat(in.bytes()).isEqualTo(bytes);
            assertThat(in.text()).isEqualTo("é");
            assertThat(in.remaining()).isZero();
        }
    }

    @Test
    void readsOnlyItsOwnPartOfAnArray() {
        Decoder in = new Decoder(new byte[] {9, 1, 7, 9}, 1, 2);

        assertThat(in.bytes()).containsExactly(7);
        assertThatThrownBy(in::tag).isInstanceOf(MalformedException.class);
    }

    @Test
    void bytesCanBeFoundWithoutACopy() {
        Decoder in = new Decoder(new Encoder().bytes(new byte[] {7, 8}).tag(9).finish());

        assertThat(in.skipBytes()).isEqualTo(2);
        assertThat(in.offset()).isEqualTo(3);
        assertThat(in.tag()).isEqualTo(9);
    }

    @Test
    void eachBoundAdmitsItsLastValueAndNoMore() {
        assertBound(1, Decoder::flag);
        assertBound(4, in -> in.below(5));
        assertBound(Integer.MAX_VALUE, Decoder::count);
        assertBound(Long.MAX_VALUE, Decoder::amount);
        assertBound(Thread.State.values().length - 1, in -> in.choice(Thread.State.values()));
    }

    @Test
    void aNameHasFifteenBitsAndFortyEight() {
        assertThat(Decoder.whole(new Encoder().name(Long.MAX_VALUE).finish(), Decoder::name))
                .isEqualTo(Long.MAX_VALUE);
        assertRefused(new Encoder().number(1 << 15).number(0), Decoder::name, "below");
        assertRefused(new Encoder().number(0).number(1L << 48), Decoder::name, "below");
    }

    @Test
    void aLengthIsCheckedBeforeAnythingIsAllocated() {
        List<Function<Decoder, ?>> readers =
                List.of(Decoder::bytes, Decoder::text, Decoder::names, in -> in.list(Decoder::tag));
        for (Function<Decoder, ?> reader : readers) {
            assertRefused(new Encoder().number(Integer.MAX_VALUE), reader, "passes the end");
            assertRefused(new Encoder().number(2).tag(0), reader, "passes the end");
        }
    }

    @Test
    void bytesAfterTheEndAndAnEndlessNumberAreRefused() {
        byte[] endless = new byte[10];
        Arrays.fill(endless, (byte) 0x80);

        assertRefused(new Encoder().number(1).tag(0), Decoder::number, "1 bytes follow");
        assertRefused(new Encoder().raw(endless, 0, endless.length).tag(0), Decoder::number, "longer than ten");
    }

    private static void assertBound(long last, Function<Decoder, ?> reader) {
        assertThat(Decoder.<Object>whole(new Encoder().number(0).finish(), reader::apply))
                .isNotEqualTo(Decoder.<Object>whole(new Encoder().number(last).finish(), reader::apply));
        assertRefused(new Encoder().number(last + 1), reader, "expected");
        assertRefused(new Encoder().number(-1), reader, "expected");
    }

    private static void assertRefused(Encoder out, Function<Decoder, ?> reader, String why) {
        assertThatThrownBy(() -> Decoder.whole(out.finish(), reader))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining(why);
    }
}
