package dev.vatline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("long")
class SimCommandTest {
    private final StringWriter output = new StringWriter();

    @Test
    void endsWithOneLineOfJsonThatDoesNotDependOnTheThreads() {
        assertThat(run("sim", "--runs", "4", "--seed", "7", "--nodes", "3", "--json", "--threads", "1"))
                .isZero();
        assertThat(run("sim", "--runs", "4", "--seed", "7", "--nodes", "3", "--json", "--threads", "3"))
                .isZero();
        assertThat(output.toString().lines().distinct())
                .singleElement()
                .asString()
                .matches("\\{\"runs\":4,\"deliveries\":[1-9]\\d+,\"faults\":[1-9]\\d*,\"violations\":0,.*}");
    }

    @Test
    void refusesNumbersThatMakeNoSense() {
        assertThat(run("sim", "--runs", "0")).isNotZero();
        assertThat(run("sim", "--nodes", "1001")).isNotZero();
        assertThat(output.toString()).contains("--runs must be at least 1", "--nodes must be from 1 to 1000");
    }

    @Test
    void anOptionChangesTheRunOrIsRefused() {
        assertThat(run("sim", "--runs", "1", "--seed", "3", "--abandon", "--json"))
                .isZero();
        assertThat(run("sim", "--runs", "1", "--seed", "3", "--abandon", "--services", "--json"))
                .isZero();
        assertThat(output.toString().lines().distinct()).hasSize(2);

        assertThat(run("sim", "--clocks", "--crossed")).isNotZero();
        assertThat(run("sim", "--abandon", "--spread", "--replicas", "6")).isNotZero();
    }

    private int run(String... arguments) {
        PrintWriter writer = new PrintWriter(output, true);
        return Main.commandLine().setOut(writer).setErr(writer).execute(arguments);
    }
}
