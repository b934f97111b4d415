package dev.vatline.cli.admin;

import dev.vatline.base.Names;
import dev.vatline.cli.Json;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.diagnosis.VatContents;
import dev.vatline.node.diagnosis.Words;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code vatline inspect}. */
@Command(
        name = "inspect",
        description = "Show a vat's objects and their state, its c-list, continuations, timers and mail.",
        exitCodeList = {"0:It was found.", Diagnosis.FAILED, Diagnosis.MISUSED, "4:There is no such vat or object."})
public final class InspectCommand extends Diagnosis<VatContents> {
    /** Reads a name of any kind. */
    static final class AnyName implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            return name(
                    text,
                    switch (text.isEmpty() ? 'o' : text.charAt(0)) {
                        case '#' -> Names.Kind.RECORD;
                        case 'p' -> Names.Kind.PROMISE;
                        case 'r' -> Names.Kind.RESOLVER;
                        default -> Names.Kind.OBJECT;
                    });
        }
    }

    @Parameters(paramLabel = "VAT", description = "The name of a vat or a client's session, or an id such as '#3.17'.")
    private String vat = "";

    @Option(
            names = "--limit",
            paramLabel = "N",
            converter = Limit.class,
            description = "How much of each list to show.")
    private int limit = 20;

    @Option(
            names = "--from",
            paramLabel = "NAME",
            converter = AnyName.class,
            description = "Start the lists at this name.",
            showDefaultValue = Visibility.NEVER)
    private long from;

    @Option(
            names = "--object",
            paramLabel = "NAME",
            converter = AnyName.class,
            description = "Show this object alone, however large, with more of its tables.",
            showDefaultValue = Visibility.NEVER)
    private long object;

    @Override
    VatContents gather(Probe probe) {
        return VatContents.of(probe, vat, new VatContents.Selection(limit, from, object));
    }

    @Override
    void print(VatContents contents) {
        say((contents.isClient() ? "Client \"" : "Vat \"") + contents.name() + "\" (" + contents.id()
                + ") is in kernel " + contents.kernel()
                + (contents.program().isEmpty() ? "." : ", and runs " + contents.program() + "."));
        section("Objects", contents.objects(), () -> contents.objects().items().forEach(InspectCommand::print));
        if (object != Names.NONE) {
            return;
        }
        Columns references = new Columns("NAME", "STATE", "HOME", "MENTIONS", "AGE", "VALUE");
        for (VatContents.Reference entry : contents.references().items()) {
            references.add(
                    entry.name(),
                    entry.state(),
                    entry.home(),
                    entry.mentions(),
                    entry.ageMillis() == null ? null : Words.time(entry.ageMillis()),
                    entry.cut() != null ? entry.cut() : entry.value() == null ? null : Json.line(entry.value()));
        }
        section("C-list", contents.references(), () -> System.out.print(references));
        Columns steps = new Columns("ID", "OBJECT", "AGE", "DEADLINE", "WAITS FOR", "MESSAGE");
        for (VatContents.Continuation step : contents.continuations().items()) {
            steps.add(
                    step.id(),
                    step.object(),
                    Words.time(step.ageMillis()),
                    step.deadline(),
                    step.hasFailed()
                            ? "a retry"
                            : step.promises().isEmpty()
                                    ? null
                                    : step.missing() + " of " + String.join(" ", step.promises()),
                    step.message() == null ? step.step() : Json.line(step.message()));
        }
        section("Continuations and timers", contents.continuations(), () -> System.out.print(steps));
        Columns mail = new Columns("STATE", "RESULT", "SIZE", "WHAT");
        contents.messages()
                .items()
                .forEach(message -> mail.add(
                        message.isOpen() ? "unanswered" : "unread",
                        message.result(),
                        Words.size(message.sizeBytes()),
                        message.description()));
        section("Mail", contents.messages(), () -> System.out.print(mail));
    }

    private static void print(VatContents.SavedObject object) {
        say(object.object() + "  " + object.className() + "  "
                + (object.fields() == null ? "(not constructed yet)" : Json.line(object.fields())));
        object.tableRows()
                .forEach(row -> say("    " + row.table() + "[" + row.key() + "] = "
                        + (row.value() == null ? "null" : Json.line(row.value()))));
        if (object.hasMoreRows()) {
            say("    ... more rows: use --object " + object.object() + " and --limit");
        }
    }

    private static void section(String title, VatContents.Part<?> part, Runnable print) {
        say("");
        say(title + (part.items().isEmpty() ? ": none." : ":"));
        if (!part.items().isEmpty()) {
            print.run();
        }
        if (part.next() != null) {
            say("... more: use " + (part.next().isEmpty() ? "--limit" : "--from '" + part.next() + "'"));
        }
    }
}
