package dev.vatline.node.auditlog;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Rows;
import dev.vatline.node.access.Token;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.AuditEntries;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Founding;
import dev.vatline.node.metadata.Labels;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Placement;
import dev.vatline.node.metadata.Quota;
import dev.vatline.node.peer.Records;
import dev.vatline.values.directory.AuditEntry;
import dev.vatline.values.directory.AuditRetention;
import dev.vatline.values.directory.AuditRetention.Line;
import dev.vatline.values.directory.AuditRetention.Share;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The keepers' part of the audit log, a row for each entry. What is added is saved with the group's next commit. */
public record KeeperEntries(Rows rows, byte space, byte sharesSpace) implements AuditRetention.Store {
    private static final byte SPACE = 2;
    private static final byte SHARES_SPACE = 5;
    private static final int PAGE_ENTRIES = 200;

    public KeeperEntries(Rows rows) {
        this(rows, SPACE, SHARES_SPACE);
    }

    /** Adding an entry again changes only its outcome. */
    public void add(AuditEntry entry) {
        add(new AuditRetention.Key(entry.timeMillis(), entry.number()), entry);
    }

    void add(AuditRetention.Key numbered, AuditEntry entry) {
        AuditRetention.Key key = new AuditRetention(this).keyFor(numbered, entry);
        if (space == SPACE) {
            new AuditRetention(this).add(key, entry);
        } else {
            new AuditRetention(this).addCopy(key, entry);
        }
        CopyMarks marks = new CopyMarks(rows);
        CopyMarks.Sent sent = marks.sent(space);
        if (sent != null && key.isBefore(sent.next())) {
            marks.setSent(space, new CopyMarks.Sent(sent.kernel(), key));
        }
    }

    public boolean hasRoomFor(AuditEntry entry) {
        return new AuditRetention(this).hasRoomFor(entry);
    }

    /** The lines that have this entry, whatever their outcomes and ids. */
    Stream<Line> linesOf(AuditEntry entry) {
        return Stream.iterate(
                        scan(new AuditRetention.Key(entry.timeMillis(), 0), 1),
                        found -> !found.isEmpty() && found.getFirst().key().timeMillis() == entry.timeMillis(),
                        found -> scan(
                                new AuditRetention.Key(
                                        entry.timeMillis(),
                                        nextId(found.getFirst().key().id(), entry.number())),
                                1))
                .map(List::getFirst)
                .flatMap(line -> (int) line.key().id() == (int) entry.number()
                        ? scan(new AuditRetention(this).keyFor(line.key(), entry), 1).stream()
                        : Stream.of(line))
                .filter(line -> line.entry().ending("").equals(entry.ending("")));
    }

    /** The least id above this one that ends in the number. */
    private static long nextId(long id, long number) {
        return id + 1 + Integer.toUnsignedLong((int) (number - id - 1));
    }

    @Override
    public @Nullable Line firstFrom(AuditRetention.Key key) {
        return scan(key, 1).stream().findFirst().orElse(null);
    }

    @Override
    public void setEntry(AuditRetention.Key key, @Nullable AuditEntry entry) {
        set(bytesOf(key), entry == null ? null : encode(List.of(entry)));
    }

    @Override
    public @Nullable Share share(String name) {
        byte[] row = rows.get(shareKey(name));
        return row == null ? null : Decoder.whole(row, in -> Records.read(Share.class, in));
    }

    @Override
    public void setShare(String name, @Nullable Share share) {
        set(
                shareKey(name),
                share == null
                        ? null
                        : Records.write(Share.class, share, new Encoder()).finish());
    }

    public static AuditEntry entryOf(long timeMillis, String who, MetadataChange amendment) {
        List<String> words = describe(amendment);
        return new AuditEntry(timeMillis, who, words.get(0), words.get(1), words.get(2), AuditEntry.DONE);
    }

    public static boolean listsRevocation(List<AuditEntry> entries, String token) {
        List<String> words = describe(new MetadataChange.Revoke(token));
        return entries.stream()
                .anyMatch(entry -> words.equals(List.of(entry.action(), entry.subject(), entry.detail())));
    }

    public AdminReply.Entries read(AdminRequest.ReadEntries from) {
        return read(new AuditRetention.Key(from.fromMillis(), from.fromNumber()), _ -> true);
    }

    /** Past the last entry, the next time is zero. */
    AdminReply.Entries read(AuditRetention.Key from, Predicate<Line> isWanted) {
        List<Line> page = AuditCopier.batchOf(scan(from, PAGE_ENTRIES));
        AuditRetention.Key last =
                page.isEmpty() ? new AuditRetention.Key(0, 0) : page.getLast().key();
        return new AdminReply.Entries(
                page.stream().filter(isWanted).map(Line::entry).toList(), last.timeMillis(), last.id() + 1);
    }

    static byte[] encode(List<AuditEntry> entries) {
        return new Encoder().list(entries, AuditEntries::write).finish();
    }

    static List<AuditEntry> decode(byte[] bytes) {
        return Decoder.whole(bytes, all -> all.list(AuditEntries::read));
    }

    private static String inZone(String zone) {
        return zone.isEmpty() ? "" : ", in the zone " + zone;
    }

    /** The action, its subject and its detail. */
    private static List<String> describe(MetadataChange amendment) {
        return switch (amendment) {
            case MetadataChange.Add add ->
                List.of("node add", add.name(), "in " + add.region() + " at " + add.address() + inZone(add.zone()));
            case MetadataChange.Accept it -> List.of("node accept", it.name(), "");
            case MetadataChange.Zone it ->
                List.of(
                        "node zone",
                        it.nodes().size() + " of the nodes",
                        Labels.printable(it.nodes().stream()
                                .map(node -> node.name() + "=" + node.zone())
                                .collect(Collectors.joining(" "))));
            case MetadataChange.Drain(String name) -> List.of(AuditEntries.DRAIN, name, "");
            case MetadataChange.Replace it ->
                List.of("node replace", it.dead(), "by " + it.name() + " at " + it.address() + inZone(it.zone()));
            case MetadataChange.Abandon it ->
                List.of(
                        "abandon",
                        "kernels " + it.kernels(),
                        (it.region() + (it.keepsUnsureCalls().orElse(false) ? " --keep-unsure-calls" : "")).strip());
            case MetadataChange.Repaired it -> List.of("abandon", "kernels " + it.kernels(), "the repairs have ended");
            case MetadataChange.Retire it -> List.of(AuditEntries.RETIRE, "kernels " + it.kernels(), it.region());
            case MetadataChange.Keep it -> List.of(AuditEntries.RETIRE, "kernels " + it.kernels(), "cancelled");
            case MetadataChange.Emptied it -> List.of(AuditEntries.RETIRE, "kernels " + List.of(it.kernel()), "closed");
            case MetadataChange.Replicate it ->
                List.of(
                        "replicas",
                        String.valueOf(it.replicas()),
                        it.placement().map(Placement::text).orElse(""));
            case MetadataChange.Expel it ->
                List.of(
                        "override",
                        ClusterMetadata.show(it.group()),
                        "accepted data loss, and removed " + Labels.printable(String.join(", ", it.nodes())));
            case MetadataChange.Place it ->
                List.of("placement", it.placement().name().toLowerCase(Locale.ROOT), "");
            case MetadataChange.Found _ -> List.of("init", Founding.ADMIN, "the first token");
            case MetadataChange.Rekey _ -> List.of("token replace", "", "a token from before 0.4.0");
            case MetadataChange.Issue(Token token) ->
                List.of("token create", token.name(), token.grant().describe());
            case MetadataChange.Widen it ->
                List.of("token widen", it.more().holder(), it.more().describe());
            case MetadataChange.Rate(String holder, Optional<Integer> rate) ->
                List.of("token limit", holder, rate.map(calls -> calls + "/s").orElse("none"));
            case MetadataChange.Limit(Quota(String vats, long bytes)) ->
                List.of("quota", Labels.printable(vats), bytes == 0 ? "removed" : bytes + " bytes");
            case MetadataChange.Raise(int version, Optional<List<String>> vouched, var _) ->
                List.of(
                        "cluster-version",
                        String.valueOf(version),
                        vouched.filter(words -> !words.isEmpty())
                                .map(words -> "vouching for " + words)
                                .orElse(""));
            case MetadataChange.Pause it ->
                List.of(it.isPaused() ? "pause" : "resume", Labels.printable(it.vats()), "");
            case MetadataChange.Callers it -> List.of("callers", Labels.printable(String.join(", ", it.holders())), "");
            case MetadataChange.Retain(int days) -> List.of("retention", days + " days", "");
            case MetadataChange.Revoke(String name) -> List.of("token revoke", name, "");
        };
    }

    private List<Line> scan(AuditRetention.Key from, int limit) {
        return rows.scan(bytesOf(from), bytesOf(new AuditRetention.Key(Long.MAX_VALUE, 0)), limit, false).stream()
                .map(row -> new Line(keyOf(row.key()), decode(row.value()).getFirst()))
                .toList();
    }

    private void set(byte[] key, byte @Nullable [] value) {
        if (value == null) {
            rows.delete(key);
        } else {
            rows.put(key, value);
        }
    }

    private byte[] shareKey(String name) {
        return new Encoder().tag(sharesSpace).text(name).finish();
    }

    private static AuditRetention.Key keyOf(byte[] bytes) {
        ByteBuffer key = ByteBuffer.wrap(bytes);
        return new AuditRetention.Key(key.getLong(1), key.getLong(1 + Long.BYTES));
    }

    private byte[] bytesOf(AuditRetention.Key key) {
        return ByteBuffer.allocate(1 + 2 * Long.BYTES)
                .put(space)
                .putLong(key.timeMillis())
                .putLong(key.id())
                .array();
    }
}
