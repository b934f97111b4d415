package dev.vatline.node.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.MalformedException;
import dev.vatline.kernel.Backlog;
import dev.vatline.log.raft.LogPosition;
import dev.vatline.log.raft.Members;
import dev.vatline.log.raft.Message;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.load.LoadReport;
import dev.vatline.node.load.Speed;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Founding;
import dev.vatline.node.metadata.Layout;
import dev.vatline.node.metadata.Placement;
import dev.vatline.platform.Address;
import dev.vatline.platform.wire.ClusterMap;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No compiler checks that a new message can be encoded, so this tries every kind that its type allows. */
class RecordsTest {
    private static final Address ADDRESS = new Address("only.invalid", 1);
    private static final ClusterMetadata CHARTER = Founding.metadata(
            "test",
            new Layout(1, Placement.REGION, 1),
            Tokens.digest("none"),
            List.of(new Founding.Founder("only", "east", ADDRESS)));
    private static final Map<Class<?>, Object> FIXED = Map.of(
            Address.class,
            ADDRESS,
            ClusterMetadata.class,
            CHARTER,
            ClusterMap.class,
            CHARTER.map(),
            Message.Answer.class,
            new Message.Answer(
                    0,
                    3,
                    new LogPosition(9, 3),
                    LogPosition.ORIGIN,
                    true,
                    false,
                    true,
                    false,
                    Members.founders(List.of(0)),
                    List.of(0),
                    4),
            Backlog.class,
            new Backlog("ann", Backlog.ALL_KERNELS, 7, true, false));

    private int count;

    @ParameterizedTest
    @ValueSource(classes = {AdminRequest.class, AdminReply.class, PeerMessage.Occasional.class})
    <T> void everyKindOfMessageIsReadAsItWasWritten(Class<T> type) throws ReflectiveOperationException {
        assertThat(samplesOf(type)).hasSizeGreaterThan(10).allSatisfy(message -> {
            Encoder written = Records.write(type, type.cast(message), new Encoder());

            assertThat(read(type, written))
                    .hasSameClassAs(message)
                    .usingRecursiveComparison()
                    .isEqualTo(message);
        });
    }

    @Test
    void aSignedRequestMustBeAChange() {
        for (String inner : List.of("Status", "Signed")) {
            assertMalformed(
                    AdminRequest.class, new Encoder().text("Signed").text("ann").text(inner), "kind of Change");
        }
    }

    public record Earlier(String name) {}

    public record Later(String name, Optional<Long> added) {}

    @Test
    void aComponentThatALaterReleaseAddsIsSkippedOrAbsent() {
        Later later = new Later("ann", Optional.of(7L));

        assertThat(read(Later.class, Records.write(Later.class, later, new Encoder())))
                .isEqualTo(later);
        assertThat(read(Earlier.class, Records.write(Later.class, later, new Encoder())))
                .isEqualTo(new Earlier("ann"));
        assertThat(read(Later.class, Records.write(Earlier.class, new Earlier("ann"), new Encoder())))
                .isEqualTo(new Later("ann", Optional.empty()));
    }

    @Test
    void whatATypeRefusesIsMalformed() {
        assertMalformed(Speed.class, new Encoder().number(100).number(0).number(0), "always stalled");
        assertMalformed(Speed.class, new Encoder().number(-1).number(0), "not -1");
        assertMalformed(LoadReport.class, new Encoder().raw(new byte[32], 0, 32), "0 loops");
        assertMalformed(Address.class, new Encoder().text("no\nport"), "\"no?port\" is not host:port");
    }

    private static void assertMalformed(Class<?> type, Encoder written, String reason) {
        assertThatThrownBy(() -> read(type, written))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining(reason);
    }

    private static Object read(Class<?> type, Encoder written) {
        return Decoder.whole(written.finish(), in -> Records.read(type, in));
    }

    /** Between them they have every kind of every sealed interface within the type. */
    private List<?> samplesOf(Type generic) throws ReflectiveOperationException {
        if (generic instanceof ParameterizedType list) {
            List<?> items = samplesOf(list.getActualTypeArguments()[0]);
            return list.getRawType() == Optional.class
                    ? items.stream().map(Optional::of).toList()
                    : List.of(items);
        }
        Class<?> type = (Class<?>) generic;
        if (FIXED.containsKey(type)) {
            return List.of(FIXED.get(type));
        }
        if (type.isEnum()) {
            return List.of(type.getEnumConstants());
        }
        if (type.isSealed()) {
            List<Object> all = new ArrayList<>();
            for (Class<?> kind : type.getPermittedSubclasses()) {
                all.addAll(samplesOf(kind));
            }
            return all;
        }
        int number = 1 + count++ % 99;
        return switch (type.getSimpleName()) {
            case "int", "Integer" -> List.of(number);
            case "long", "Long" -> List.of((long) number);
            case "boolean", "Boolean" -> List.of(number % 2 == 0);
            case "String" -> List.of("text " + number);
            case "byte[]" -> List.of(new byte[] {(byte) number});
            case "long[]" -> List.of(new long[] {number});
            default -> recordsOf(type);
        };
    }

    private List<?> recordsOf(Class<?> type) throws ReflectiveOperationException {
        List<List<?>> choices = new ArrayList<>();
        for (RecordComponent component : type.getRecordComponents()) {
            List<Object> samples = new ArrayList<>(samplesOf(component.getGenericType()));
            if (component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
                samples.add(null);
            }
            choices.add(samples);
        }
        Class<?>[] types = Stream.of(type.getRecordComponents())
                .map(RecordComponent::getType)
                .toArray(Class<?>[]::new);
        List<Object> records = new ArrayList<>();
        while (records.size() < choices.stream().mapToInt(List::size).max().orElse(1)) {
            Object[] parts = choices.stream()
                    .map(each -> each.get(records.size() % each.size()))
                    .toArray();
            records.add(type.getConstructor(types).newInstance(parts));
        }
        return records;
    }
}
