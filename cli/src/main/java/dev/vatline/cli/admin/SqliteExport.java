package dev.vatline.cli.admin;

import dev.vatline.base.Names;
import dev.vatline.cli.Json;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Parcel;
import dev.vatline.kernel.host.CutReader;
import dev.vatline.node.backup.Restore;
import dev.vatline.node.diagnosis.TableKeys;
import dev.vatline.values.PlainValues;
import dev.vatline.values.service.LaneMessages;
import dev.vatline.wire.Value;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Writes a backup's contents as tables of SQLite. Values are JSON. */
final class SqliteExport implements CutReader.Listener {
    private static final String TABLES = """
            CREATE TABLE cut (started TEXT);
            CREATE TABLE vats (name TEXT, id TEXT PRIMARY KEY, program TEXT, kernel INTEGER);
            CREATE TABLE objects (vat TEXT, id TEXT PRIMARY KEY, class TEXT, fields TEXT);
            CREATE TABLE rows (vat TEXT, object TEXT, table_name TEXT, key, value TEXT);
            CREATE TABLE steps (vat TEXT, object TEXT, method TEXT, arguments TEXT, deadline TEXT);
            CREATE TABLE calls (vat TEXT, target TEXT, method TEXT, arguments TEXT, stage TEXT);
            CREATE TABLE failures (vat TEXT, target TEXT, method TEXT, arguments TEXT, kind TEXT);
            """;

    private static final String FINISH = """
            UPDATE calls SET vat = (SELECT vat FROM objects WHERE id = target);
            UPDATE failures SET vat = (SELECT vat FROM objects WHERE id = target);
            CREATE INDEX objects_by_vat ON objects (vat);
            CREATE INDEX rows_by_key ON rows (table_name, key);
            """;

    private final Connection database;
    private final Map<String, PreparedStatement> inserts = new HashMap<>();
    private final Map<Long, String> vatNames = new HashMap<>();
    private final Map<Long, String> programs = new HashMap<>();
    private final Map<Long, String> classNames = new HashMap<>();
    private final KeyTypes keyTypes = new KeyTypes();
    private final PackedCalls packed = new PackedCalls();

    private SqliteExport(Connection database) {
        this.database = database;
    }

    /** The file must be empty. */
    static void write(Restore backup, Path file) throws SQLException {
        try (Connection database = DriverManager.getConnection("jdbc:sqlite:" + file.toUri());
                Statement statement = database.createStatement()) {
            database.setAutoCommit(false);
            statement.executeUpdate(TABLES);
            SqliteExport export = new SqliteExport(database);
            export.insert("cut", backup.manifest().started().toString());
            backup.list(export.keyTypes);
            backup.list(export.packed);
            backup.list(export);
            statement.executeUpdate(FINISH);
            database.commit();
        }
    }

    @Override
    public void vat(long vat, String name, String program, int kernel) {
        vatNames.put(vat, name);
        programs.put(vat, program);
        insert("vats", name, Names.show(vat), program, kernel);
    }

    @Override
    public void object(long vat, long object, Value state) {
        classNames.put(object, PlainValues.label(state.bytes()).intern());
        insert(
                "objects",
                vatNames.get(vat),
                Names.show(object),
                PlainValues.label(state.bytes()),
                json(PlainValues.fieldsOf(items(state))));
    }

    @Override
    public void row(long vat, long object, byte[] rowKey, Value value) {
        byte[] key = TableKeys.key(rowKey);
        Object shown = keyTypes.parts(
                        programs.getOrDefault(vat, ""),
                        classNames.getOrDefault(object, ""),
                        TableKeys.table(rowKey),
                        key)
                .map(parts -> parts.size() == 1 ? parts.getFirst() : json(parts))
                .orElse(key);
        insert(
                "rows",
                vatNames.get(vat),
                Names.show(object),
                TableKeys.table(rowKey),
                shown,
                json(PlainValues.of(value)));
        packed.inRow(object, TableKeys.table(rowKey), value)
                .forEach(message -> insertMessage("calls", Names.show(object), message, "service"));
    }

    @Override
    public void step(long vat, long object, Value message, OptionalLong deadlineMillis) {
        if (packed.isService(vat) || LaneMessages.asWritten(message).isEmpty()) {
            return;
        }
        String deadline = deadlineMillis.isPresent()
                ? Instant.ofEpochMilli(deadlineMillis.getAsLong()).toString()
                : null;
        insert(
                "steps",
                vatNames.get(vat),
                Names.show(object),
                PlainValues.label(message.bytes()),
                arguments(message),
                deadline);
    }

    @Override
    public void call(CutReader.Stage stage, Call call) {
        insertChain("calls", call, nameOf(stage), nameOf(CutReader.Stage.PROMISE));
    }

    @Override
    public void failedCall(Call call) {
        insertChain("failures", call, "call", "call");
    }

    @Override
    public void failedStep(long vat, long object, Value message) {
        if (!packed.isService(vat)) {
            insertMessage("failures", Names.show(object), message, "step");
        }
    }

    @Override
    public void hostStep(Value message) {
        PackedCalls.forHost(message)
                .forEach(each -> insertMessage("calls", null, each, nameOf(CutReader.Stage.PROMISE)));
    }

    /** Each later message of a chain waits for the result of the one before it, which has no name yet. */
    private void insertChain(String table, Call call, String firstLabel, String laterLabel) {
        List<Value> chain = call.steps().toList().stream().map(Parcel::value).toList();
        packed.inCall(call.target(), chain.getFirst())
                .forEach(message -> insertMessage(table, Names.show(call.target()), message, firstLabel));
        chain.stream()
                .skip(1)
                .flatMap(message -> PackedCalls.inCallOnAPromise(message).stream())
                .forEach(message -> insertMessage(table, null, message, laterLabel));
    }

    private void insertMessage(String table, @Nullable String target, Value message, String label) {
        insert(table, null, target, PlainValues.label(message.bytes()), arguments(message), label);
    }

    private static String nameOf(CutReader.Stage stage) {
        return stage.name().toLowerCase(Locale.ROOT);
    }

    private static String arguments(Value message) {
        return json(items(message).stream().skip(1).toList());
    }

    private static List<?> items(Value list) {
        return (List<?>) Objects.requireNonNull(PlainValues.of(list));
    }

    private static String json(@Nullable Object value) {
        return value == null ? "null" : Json.line(value);
    }

    private void insert(String table, @Nullable Object... values) {
        try {
            PreparedStatement insert = inserts.get(table);
            if (insert == null) {
                String marks = String.join(", ", Collections.nCopies(values.length, "?"));
                insert = database.prepareStatement("INSERT INTO " + table + " VALUES (" + marks + ")");
                inserts.put(table, insert);
            }
            for (int i = 0; i < values.length; i++) {
                insert.setObject(i + 1, values[i]);
            }
            insert.executeUpdate();
        } catch (SQLException error) {
            throw new IllegalStateException("cannot write the export: " + error.getMessage(), error);
        }
    }
}
