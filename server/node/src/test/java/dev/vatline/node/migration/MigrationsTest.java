package dev.vatline.node.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.MoveFrame;
import dev.vatline.kernel.link.FrameScan;
import dev.vatline.kernel.link.Position;
import dev.vatline.kernel.order.RowHistory;
import dev.vatline.kernel.store.Alarms;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.SavedSizes;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.kernel.vat.Failures;
import dev.vatline.kernel.vat.Vat;
import dev.vatline.log.store.OfflineRows;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Founding;
import dev.vatline.node.metadata.Layout;
import dev.vatline.node.metadata.Placement;
import dev.vatline.platform.Address;
import dev.vatline.wire.Value;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Cases that no saved folder has: many rows, and forms that earlier releases wrote only for a moment. */
class MigrationsTest {
    private static final ClusterMetadata CHARTER = Founding.metadata(
            "test",
            new Layout(1, Placement.REGION, 1),
            Tokens.digest("none"),
            List.of(new Founding.Founder("only", "east", new Address("only.invalid", 1))));
    private static final long VAT = Names.of(0, 100, Names.Kind.RECORD);
    private static final long OBJECT = Names.of(0, 101, Names.Kind.OBJECT);
    private static final long OTHER = Names.of(0, 102, Names.Kind.OBJECT);

    private final OfflineRows rows = new OfflineRows(null);
    private final StoredGroup kernel = new StoredGroup(0, rows, CHARTER, Settings.DEFAULT);

    /** A kernel of the first release, with one vat, and one object whose rows have mentioned some name. */
    MigrationsTest() {
        byte[] header = new byte[5 + Space.SAVED_SIZES.code()];
        header[0] = 1;
        header[5 + Space.PARKED.code()] = 1;
        rows.put(new byte[] {Space.HEADER.code()}, header);
        put(Space.VATS, VAT, new Encoder().name(VAT).text("ann").text("").raw(new byte[13], 0, 13));
        put(
                Space.EXPORTS,
                OBJECT,
                new Encoder().name(VAT).name(Names.NONE).number(1).number(0).number(3));
    }

    @ParameterizedTest
    @CsvSource({"20000, 10", "40, 300000"})
    void eachRowIsVisitedOnceAndNoStepIsLarge(int count, int rowBytes) {
        IntStream.range(0, count).forEach(index -> rows.put(rowKey(index), new byte[rowBytes]));
        List<byte[]> visited = new ArrayList<>();
        List<Migration> visit = List.of(Migration.ofRows(Space.OBJECT_ROWS, (_, row) -> visited.add(row.key())));

        while (!new GroupMigrator(kernel, visit).isDone()) {
            int before = visited.size();
            new GroupMigrator(kernel, visit).step();
            assertThat(visited.size() - before).isLessThanOrEqualTo(Math.min(1_000, (2 << 20) / rowBytes));
        }

        assertThat(visited.stream().map(ByteBuffer::wrap).toList())
                .isEqualTo(IntStream.range(0, count)
                        .mapToObj(index -> ByteBuffer.wrap(rowKey(index)))
                        .toList());
    }

    @Test
    void aLaterMigrationRunsAloneAndItsRowsAreThenRefusedWithoutIt() {
        List<String> ran = new ArrayList<>();
        Function<String, Migration> named = name -> (_, _) -> {
            ran.add(name);
            return null;
        };
        List<Migration> earlier = List.of(named.apply("first"));
        finish(new GroupMigrator(kernel, earlier));
        finish(new GroupMigrator(kernel, List.of(named.apply("first"), named.apply("second"))));

        assertThat(ran).containsExactly("first", "second");
        assertThatThrownBy(() -> new GroupMigrator(kernel, earlier)).hasMessageContaining("a later release");
    }

    @ParameterizedTest
    @CsvSource({"0, true", "12000, true", "5, false", "12000, false"})
    void anObjectsRowsAreSearchedForItsOwnName(int rowsBefore, boolean isMentioned) {
        putRows(rowsBefore);
        putRow(rowsBefore, isMentioned ? OBJECT : OTHER);

        finish(new GroupMigrator(kernel));

        RowHistory expected = isMentioned ? RowHistory.MENTIONING_OWNER : RowHistory.MENTIONING_OTHERS;
        assertThat(rows.get(Key.toBytes(Space.EXPORTS, OBJECT, 0)))
                .endsWith(new Encoder().choice(expected).flag(false).flag(false).finish());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 1_700})
    void theCountOfSavedRowsGoesOnFromWhereAnEarlierReleaseStopped(int counted) {
        putRows(counted);
        finish(new GroupMigrator(kernel, List.of(new ListedTableSizes(), new CountedSizes())));
        putRows(3_000);
        if (counted > 0) {
            byte[] last = rowKey(counted - 1);
            rows.put(new byte[] {Space.HEADER.code(), 2}, Arrays.copyOf(last, last.length + 1));
        }

        finish(new GroupMigrator(kernel, List.of(new ListedTableSizes(), new CountedSizes(), new CountedSizes())));

        Map<Long, SavedSizes.Totals> sizes = new HashMap<>();
        SavedSizes.forEach(rows, sizes::put);
        SavedSizes.Totals totals = sizes.get(VAT);
        assertThat(totals)
                .isEqualTo(new SavedSizes.Totals(
                        0, 3_000, 0, 0, 3_000L * mentionOf(OTHER).sizeBytes(), false));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anUndoneCallOfTheSecondFormatIsListedOrDroppedAsItsFlagSaid(boolean isListed) {
        Encoder failure =
                new Encoder().name(VAT).name(900).number(5).text("ann").name(OBJECT);
        Errors.vatEnded().write(failure);
        byte[] row = failure.finish();

        var undone = (MoveFrame.Undone)
                migrateAtGate(out -> out.tag(11).name(VAT).bytes(row).flag(isListed));

        assertThat(undone.vat()).isEqualTo(VAT);
        assertThat(undone.call()).isEqualTo(900);
        assertThat(Optional.ofNullable(undone.row())
                        .map(bytes -> Decoder.whole(bytes, Failures.Row::read)
                                .failure()
                                .times()))
                .isEqualTo(isListed ? Optional.of(1L) : Optional.empty());
    }

    @Test
    void aCutOfTheSecondFormatGetsWholeRowsAndKeepsItsConnections() {
        byte[] vatKey = Key.toBytes(Space.VATS, VAT, 0);
        byte[] vat = rows.get(vatKey);
        byte[] connection = {9, 0, 0, 0};

        var cut = (MoveFrame.Cut) migrateAtGate(out -> {
            out.tag(10).name(VAT).number(10).number(2).bytes(vatKey).flag(true).bytes(vat);
            out.bytes(Key.toBytes(Space.CONNECTIONS, VAT, 1)).flag(true).bytes(connection);
        });

        assertThat(cut.version()).isEmpty();
        assertThat(Decoder.whole(cut.rows().getFirst().value(), Vat::read).name).isEqualTo("ann");
        assertThat(cut.rows().getLast().value()).isEqualTo(connection);
    }

    @Test
    void aVatThatTheFirstReleaseWasMakingBesideAnotherIsRefused() {
        byte[] step = "\u0081nneighbourBuilt\0".getBytes(StandardCharsets.ISO_8859_1);
        Encoder row = new Encoder().name(Names.host(0));
        new Value(step, new long[0]).write(row);
        put(Space.CONTINUATIONS, Names.systemVat(0), row);

        assertThatThrownBy(() -> new GroupMigrator(kernel))
                .isInstanceOf(CannotMigrateException.class)
                .hasMessageContaining("beside another");
    }

    @Test
    void timersThatHadRungAndWaitedInTablesOfTheirOwnBecomeAlarmsAgain() {
        byte[] header = rows.get(new byte[] {Space.HEADER.code()}).clone();
        header[5 + Space.ALARMS.code()] = 1;
        header[5 + Space.CONTINUATIONS.code()] = 1;
        rows.put(new byte[] {Space.HEADER.code()}, header);
        long early = Names.of(0, 200, Names.Kind.RECORD);
        long tied = Names.of(1, 200, Names.Kind.RECORD);
        Encoder step = new Encoder().name(OBJECT);
        Value.EMPTY.write(step);
        step.names(new long[0]).number(5_000 + 1).raw(new byte[5], 0, 5);
        rows.put(Key.toBytes(Space.CONTINUATIONS, VAT, early), step.finish());
        rows.put(formerKey(WaitingTimers.EARLY, VAT, early), new byte[] {1});
        rows.put(
                Key.toBytes(Space.ALARMS, 0, VAT),
                new Encoder().number(7).name(VAT).name(VAT).number(early).finish());
        rows.put(
                formerKey(WaitingTimers.TIED, 1_000, tied),
                new Encoder().number(6).name(VAT).name(tied).number(4_000).finish());

        finish(new GroupMigrator(kernel));

        Alarms alarms = new Alarms(kernel.store());
        assertThat(alarms.dueMillis()).isEqualTo(4_000);
        assertThat(alarms.takeFirst()).isEqualTo(new Alarms.Alarm(Alarms.Kind.NOTICE, VAT, tied, 0));
        assertThat(alarms.dueMillis()).isEqualTo(5_000);
        assertThat(alarms.takeFirst()).isEqualTo(new Alarms.Alarm(Alarms.Kind.NOTICE, VAT, early, 0));
        assertThat(kernel.store().size(Space.ALARMS)).isZero();
        assertThat(kernel.all(new byte[] {WaitingTimers.EARLY})).isEmpty();
        assertThat(kernel.all(new byte[] {WaitingTimers.TIED})).isEmpty();
    }

    private static byte[] formerKey(byte space, long major, long minor) {
        return ByteBuffer.allocate(17).put(space).putLong(major).putLong(minor).array();
    }

    private Frame migrateAtGate(Consumer<Encoder> moveFrame) {
        long position = Position.of(1, 7);
        Encoder row = new Encoder().name(position).names(new long[0]).tag(MoveFrame.TAG);
        moveFrame.accept(row);
        put(Space.PARKED, position, row.name(0).name(0).flag(false).number(0));
        finish(new GroupMigrator(kernel));
        return Decoder.whole(rows.get(Key.toBytes(Space.PARKED, position, 0)), new FrameScan(0)::parked)
                .getFirst()
                .frame();
    }

    private void put(Space space, long major, Encoder row) {
        rows.put(Key.toBytes(space, major, 0), row.finish());
    }

    private void putRows(int count) {
        IntStream.range(0, count).forEach(index -> putRow(index, OTHER));
    }

    private void putRow(int index, long mentioned) {
        Encoder row = new Encoder();
        mentionOf(mentioned).write(row);
        rows.put(rowKey(index), row.finish());
    }

    private static Value mentionOf(long name) {
        return new Value(new byte[] {1}, new long[] {name});
    }

    private static byte[] rowKey(int index) {
        return Key.toBytes(Space.OBJECT_ROWS, OBJECT, index);
    }

    private static void finish(GroupMigrator migrator) {
        while (!migrator.isDone()) {
            migrator.step();
        }
    }
}
