package dev.vatline.runtime.program;

import static dev.vatline.runtime.program.Versions.source;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.runtime.Jars;
import org.junit.jupiter.api.Test;

class LaneCallsTest {
    @Test
    void aRequestForALaneIsNamedAndALookupOrARenewalIsNot() {
        byte[] jar = Jars.compile(source("Remote r;", """
                case 'a' -> r = directory().service("bank", Remote.class, "a");
                case 'b' -> r = directory().renewService("bank", Remote.class, "a");
                case 'c' -> r = directory().lookup("bank", Remote.class);""", "0"));

        assertThat(LaneCalls.in(jar)).singleElement().asString().matches("app.A \\(.*:\\d+\\)");
    }
}
