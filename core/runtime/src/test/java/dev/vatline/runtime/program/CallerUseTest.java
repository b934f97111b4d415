package dev.vatline.runtime.program;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.runtime.Jars;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class CallerUseTest {
    @Test
    void aRemoteMethodCountsThoughAPlainInterfaceOfALibraryDeclaresIt() {
        CallerUse use = useOf("""
                class App extends Durable<Void> implements Own { public void ping() {} }
                interface Own extends Remote, Kit$LibPlain {}
                interface Kit$LibPlain extends Kit$LibBase {}
                interface Kit$LibBase { void ping(); }""");

        assertThat(use.methods()).containsExactly("ping");
    }

    @Test
    void aLibrarysInterfaceCountsThoughItIsRemoteOnlyThroughSeveralOthers() {
        CallerUse use = useOf("""
                class App extends Durable<Void> { Kit$LibThird next; }
                interface Kit$LibFirst extends Remote {}
                interface Kit$LibSecond extends Kit$LibFirst {}
                interface Kit$LibThird extends Kit$LibSecond { void ping(); }""");

        assertThat(use.methods()).containsExactly("ping");
    }

    private static CallerUse useOf(String source) {
        return CallerUse.of(LibraryJars.withLibMovedOut(new TreeMap<>(Jars.classes(source))));
    }
}
