package dev.vatline.cli.admin;

import dev.vatline.cli.Json;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.LogFilter;
import dev.vatline.node.telemetry.TraceId;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.event.Level;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code vatline logs}. */
@Command(
        name = "logs",
        description = "Show what vats have logged lately, and the stacks of their failures.",
        exitCodeList = {
            "0:Every node answered.",
            Diagnosis.FAILED,
            Diagnosis.MISUSED,
            "3:Some nodes did not answer, so lines may be missing."
        })
public final class LogsCommand implements Callable<Integer> {
    @Parameters(paramLabel = "VAT", arity = "0..1", description = "A vat's name, or a prefix that ends in *.")
    private String vat = "*";

    @Option(names = "--trace", paramLabel = "ID", description = "Only the lines of this trace.")
    private @Nullable String trace;

    @Option(names = "--errors", description = "Only errors and failures.")
    private boolean onlyErrors;

    @Option(
            names = "--limit",
            paramLabel = "N",
            converter = Diagnosis.Limit.class,
            description = "How many of the newest.")
    private int limit = 100;

    @Option(names = "--json", description = "Print one JSON object for each line.")
    private boolean json;

    @Mixin
    private Operator operator = new Operator();

    @Override
    public Integer call() {
        LogFilter filter = new LogFilter(vat, traceId(), onlyErrors ? Level.ERROR : Level.INFO, limit);
        AdminReply.Logs logs = operator.ask(new AdminRequest.ReadLogs(filter), AdminReply.Logs.class);
        logs.lines().forEach(line -> System.out.println(json ? Json.line(line) : line.toString()));
        if (logs.lines().isEmpty()) {
            System.err.println("No such lines are kept.");
        }
        if (logs.silentNodes() > 0) {
            System.err.println("vatline: lines may be missing. Nodes that did not answer: " + logs.silentNodes());
        }
        return logs.silentNodes() > 0 ? Diagnosis.ATTENTION : ExitCode.OK;
    }

    private String traceId() {
        if (trace == null) {
            return "";
        }
        TraceId id = TraceId.parse(trace);
        if (id == null) {
            throw new IllegalArgumentException("a trace's id is 32 hex digits");
        }
        return id.toString();
    }
}
