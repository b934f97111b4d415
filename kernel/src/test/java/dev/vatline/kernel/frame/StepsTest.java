package dev.vatline.kernel.frame;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.MalformedException;
import dev.vatline.base.Names;
import dev.vatline.wire.Value;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StepsTest {
    private static final long OBJECT = Names.of(1, 99, Names.Kind.OBJECT);

    @Test
    void aChainHasTheSameMessagesSizeAndBytesAtEveryHop() {
        SplittableRandom dice = new SplittableRandom(1);
        for (int chain = 0; chain < 500; chain++) {
            Steps made = Steps.of(Stream.generate(() -> parcel(dice))
                    .limit(dice.nextInt(1, 8))
                    .toList());
            for (Steps passed = made; made != null; made = made.rest(), passed = passed.rest()) {
                passed = dice.nextBoolean()
                        ? Objects.requireNonNull(passed)
                        : Decoder.whole(encode(Objects.requireNonNull(passed)), Steps::read);
                assertThat(encode(passed)).isEqualTo(encode(made));
                assertThat(passed.length()).isEqualTo(made.length());
                assertThat(passed.sizeBytes()).isEqualTo(made.sizeBytes());
                assertThat(passed.toList().stream().map(Parcel::value).toList())
                        .isEqualTo(made.toList().stream().map(Parcel::value).toList());
            }
        }
    }

    @Test
    void aChainThatIsCutShortIsRefusedAsItArrives() {
        Parcel plain = new Parcel(new Value(new byte[5], new long[0]), List.of());
        byte[] whole = encode(Steps.of(List.of(plain, plain, plain)));
        for (int length = 0; length < whole.length; length++) {
            Decoder in = new Decoder(whole, 0, length);
            assertThatThrownBy(() -> Steps.read(in)).isInstanceOf(MalformedException.class);
        }
    }

    private static Parcel parcel(SplittableRandom dice) {
        byte[] bytes = new byte[dice.nextBoolean() ? dice.nextInt(3) : dice.nextInt(124, 129)];
        dice.nextBytes(bytes);
        return dice.nextInt(8) == 0
                ? new Parcel(
                        new Value(bytes, new long[] {OBJECT}), List.of(new Copy.OfObject(OBJECT, 1, 1, new long[0])))
                : new Parcel(new Value(bytes, new long[0]), List.of());
    }

    private static byte[] encode(Steps steps) {
        Encoder out = new Encoder();
        steps.write(out);
        return out.finish();
    }
}
