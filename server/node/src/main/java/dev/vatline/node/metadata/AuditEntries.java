package dev.vatline.node.metadata;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.values.directory.AuditEntry;

/** The form in which charters and the keepers' rows hold entries of the audit log. */
public final class AuditEntries {
    public static final String DRAIN = "node drain";
    public static final String RETIRE = "retire";

    private AuditEntries() {}

    public static void write(AuditEntry entry, Encoder out) {
        out.number(entry.timeMillis()).text(entry.who()).text(entry.action());
        out.text(entry.subject()).text(entry.detail()).text(entry.outcome());
    }

    public static AuditEntry read(Decoder in) {
        return new AuditEntry(in.number(), in.text(), in.text(), in.text(), in.text(), in.text());
    }
}
