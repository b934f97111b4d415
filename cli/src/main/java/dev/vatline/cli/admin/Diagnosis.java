package dev.vatline.cli.admin;

import dev.vatline.base.Names;
import dev.vatline.cli.Json;
import dev.vatline.node.diagnosis.Breaker;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.diagnosis.Words;
import dev.vatline.node.metadata.Labels;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** A command that reads the kernels' rows, and prints what it found as text or as JSON. */
abstract class Diagnosis<T> implements Callable<Integer> {
    static final String FAILED = "1:The cluster cannot be reached, or the token has no right to observe.";
    static final String MISUSED = "2:The command line is wrong.";
    static final String INCOMPLETE_LIST = "3:Some kernels did not answer, so the list is incomplete.";

    /** The exit code for an answer that needs attention. */
    static final int ATTENTION = 3;

    /** The exit code for a name that names nothing. */
    static final int NOT_FOUND = 4;

    @Mixin
    private Operator operator = new Operator();

    @Option(names = "--json", description = "Print one JSON object.")
    private boolean json;

    private final Meter meter = new Meter(2);

    /** Reads a promise's name from the command line. */
    static final class PromiseName implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            return name(text, Names.Kind.PROMISE);
        }
    }

    /** Reads how many rows to show. */
    static final class Limit implements ITypeConverter<Integer> {
        @Override
        public Integer convert(String text) {
            if (!text.matches("[1-9][0-9]{0,3}|10000")) {
                throw new TypeConversionException("it must be from 1 to 10000");
            }
            return Integer.valueOf(text);
        }
    }

    /** Comes before the cluster is contacted. */
    void checkArguments() {}

    abstract T gather(Probe probe);

    abstract void print(T result);

    int exitCode(T result) {
        return ExitCode.OK;
    }

    @Override
    public final Integer call() {
        checkArguments();
        try {
            Probe probe = new Probe(operator.client(), CompletableFuture::join, this::progress);
            T result = gather(probe);
            if (json) {
                System.out.println(Json.line(result));
            } else {
                print(result);
            }
            if (!probe.silentKernels().isEmpty()) {
                System.err.println(Labels.printable("vatline: these kernels did not answer: " + probe.silentKernels()));
            }
            return exitCode(result);
        } catch (NoSuchElementException missing) {
            return refuse(missing, json, NOT_FOUND);
        } catch (Breaker.Declined declined) {
            return refuse(declined, json, ATTENTION);
        } catch (IllegalStateException failure) {
            return refuse(failure, json, ExitCode.SOFTWARE);
        }
    }

    static long name(String text, Names.Kind kind) {
        try {
            return Words.name(text, kind);
        } catch (IllegalArgumentException wrong) {
            throw new TypeConversionException(wrong.getMessage());
        }
    }

    /** Prints a line in which programs and clients may have chosen some of the words. */
    static void say(String line) {
        System.out.println(Labels.harmless(line));
    }

    static int refuse(RuntimeException cause, boolean json, int exitCode) {
        String message = String.valueOf(cause.getMessage());
        if (json) {
            System.out.println(Json.line(Map.of("error", message)));
        }
        System.err.println("vatline: " + Labels.harmless(message));
        return exitCode;
    }

    private void progress(long rows, int kernelsLeft) {
        String rest = kernelsLeft == 0 ? "." : ", with more to come from " + Words.count(kernelsLeft, "kernel") + ".";
        meter.show(() -> "Read " + Words.count(rows, "row") + " so far" + rest);
    }
}
