package dev.vatline.runtime.program;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.runtime.Jars;
import dev.vatline.values.RecordType;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlainRecordsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | ''
            true  | R {}
            true  | R(long a, long b, String c) { this.a = a; this.b = b; this.c = c; }
            true  | R(long a) { this(a, a + 1, null); }
            false | R(long a, long b, String c) { this.a = b; this.b = a; this.c = c; }
            false | R(long a, long b, String c) { this.b = a; this.a = b; this.c = c; }
            false | R { b = a; }
            false | R { Objects.requireNonNull(c); }
            """)
    void onlyAConstructorThatKeepsEachArgumentGoesUntested(boolean isPlain, String constructor)
            throws ClassNotFoundException {
        LoadedProgram program = LoadedProgram.load(
                Jars.compile("class App extends Durable<Void> { R r; } record R(long a, long b, String c) { %s }"
                        .formatted(constructor)));

        Class<?> record = program.durableClass("app.App").getClassLoader().loadClass("app.R");
        assertThat(RecordType.of(record).isPlain()).isEqualTo(isPlain);
    }
}
