package dev.vatline.cli.admin;

import dev.vatline.node.diagnosis.AuditLog;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.metadata.Labels;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** {@code vatline audit-log}. */
@Command(
        name = "audit-log",
        description = "Show who has changed the cluster, when and how, oldest first.",
        exitCodeList = {"0:The list is complete.", Diagnosis.FAILED, Diagnosis.MISUSED, Diagnosis.INCOMPLETE_LIST})
public final class AuditLogCommand extends Diagnosis<AuditLog> {
    @Option(
            names = "--since",
            paramLabel = "TIME",
            converter = Time.class,
            description = "A day in UTC, such as 2027-01-31, or a time such as 2027-01-31T09:00:00Z.")
    private Instant since = Instant.EPOCH;

    static final class Time implements ITypeConverter<Instant> {
        @Override
        public Instant convert(String text) {
            try {
                return text.contains("T")
                        ? OffsetDateTime.parse(text).toInstant()
                        : LocalDate.parse(text).atStartOfDay(ZoneOffset.UTC).toInstant();
            } catch (DateTimeParseException _) {
                throw new TypeConversionException("it must be like 2027-01-31 or 2027-01-31T09:00:00Z");
            }
        }
    }

    @Override
    AuditLog gather(Probe probe) {
        return AuditLog.read(probe, since);
    }

    @Override
    void print(AuditLog log) {
        Columns columns = new Columns("TIME", "WHO", "ACTION", "SUBJECT", "OUTCOME", "DETAIL");
        for (AuditLog.Line line : log.entries()) {
            // A failure's reason is long, so it goes to the end of the line.
            String[] outcome = line.outcome().split(": ", 2);
            String detail = line.detail() + (outcome.length > 1 ? " (" + outcome[1] + ")" : "");
            columns.add(line.time(), line.who(), line.action(), line.subject(), outcome[0], detail.strip());
        }
        System.out.print(columns);
        if (!log.silent().isEmpty()) {
            System.err.println(Labels.printable("vatline: the entries of these are missing: " + log.silent()));
        }
    }

    @Override
    int exitCode(AuditLog log) {
        return log.silent().isEmpty() ? ExitCode.OK : ATTENTION;
    }
}
