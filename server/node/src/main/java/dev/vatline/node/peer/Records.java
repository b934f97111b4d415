package dev.vatline.node.peer;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.MalformedException;
import dev.vatline.kernel.Backlog;
import dev.vatline.kernel.Census;
import dev.vatline.log.raft.Message;
import dev.vatline.log.raft.Packets;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Labels;
import dev.vatline.platform.Address;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.runtime.fatal.Culprit;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Encodes operators' and other rare messages, going by their types. A record is its components in order, and one of a sealed
 * interface's records comes after its name. None may contain its own type, no {@code int} may be negative, and only a
 * {@link Census} may be null.
 *
 * <p>So renaming such a record, or changing its components, changes the protocol. The exception is an {@link Optional} that is added
 * as its last component: an earlier release skips that, and its own records are read as lacking it. Nothing that is stored uses this.
 */
public final class Records {
    private record Form(BiConsumer<Object, Encoder> writer, Function<Decoder, ?> reader) {}

    /** The plain types, and the records whose components break those rules or need checking together. */
    private static final Map<Class<?>, Form> GIVEN = Map.ofEntries(
            given(Long.class, (number, out) -> out.number(number), Decoder::number),
            given(Integer.class, (number, out) -> out.number(number), Decoder::count),
            given(Boolean.class, (flag, out) -> out.flag(flag), Decoder::flag),
            given(String.class, (text, out) -> out.text(text), Decoder::text),
            given(byte[].class, (bytes, out) -> out.bytes(bytes), Decoder::bytes),
            given(long[].class, (names, out) -> out.names(names), Decoder::names),
            given(Address.class, (address, out) -> out.text(address.toString()), in -> Address.ofSaved(in.text())),
            given(
                    ClusterMetadata.class,
                    (metadata, out) -> out.bytes(metadata.encode()),
                    in -> ClusterMetadata.decode(in.bytes())),
            given(ClusterMap.class, ClusterMap::write, ClusterMap::read),
            given(Message.Answer.class, (answer, out) -> out.bytes(Packets.encode(answer)), Records::readAnswer),
            given(Progress.class, Progress::write, Progress::read),
            given(AbortedBatches.class, AbortedBatches::write, AbortedBatches::read),
            given(Culprit.class, Culprit::write, Culprit::read),
            given(Backlog.class, Backlog::write, Backlog::read));

    private static final ClassValue<Form> FORMS = new ClassValue<>() {
        @Override
        protected Form computeValue(Class<?> type) {
            Form given = GIVEN.get(MethodType.methodType(type).wrap().returnType());
            if (given != null) {
                return given;
            }
            if (type == Census.class) {
                return orNull(ofRecord(type));
            }
            return type.isRecord() ? ofRecord(type) : type.isEnum() ? ofEnum(type) : ofSealed(type);
        }
    };

    private Records() {}

    public static <T> Encoder write(Class<T> type, T message, Encoder out) {
        FORMS.get(type).writer.accept(message, out);
        return out;
    }

    /** What a record's constructor refuses is malformed too. */
    public static <T> T read(Class<T> type, Decoder in) {
        try {
            return type.cast(FORMS.get(type).reader.apply(in));
        } catch (IllegalArgumentException e) {
            throw new MalformedException(Labels.printable(String.valueOf(e.getMessage())));
        }
    }

    private static <T> Map.Entry<Class<?>, Form> given(
            Class<T> type, BiConsumer<T, Encoder> writer, Function<Decoder, T> reader) {
        return Map.entry(type, new Form((value, out) -> writer.accept(type.cast(value), out), reader));
    }

    private static Message.Answer readAnswer(Decoder in) {
        if (Packets.decode(in.bytes()) instanceof Message.Answer answer) {
            return answer;
        }
        throw new MalformedException("a replica's contents must be an answer");
    }

    private static Form of(Type type) {
        if (type instanceof ParameterizedType list) {
            Form item = of(list.getActualTypeArguments()[0]);
            if (list.getRawType() == Optional.class) {
                return new Form(
                        (value, out) -> out.optional(((Optional<?>) value).orElse(null), item.writer),
                        in -> Optional.ofNullable(in.optional(item.reader)));
            }
            return new Form((items, out) -> out.list((List<?>) items, item.writer::accept), in -> in.list(item.reader));
        }
        return FORMS.get((Class<?>) type);
    }

    private static Form orNull(Form form) {
        return new Form((value, out) -> out.optional(value, form.writer), in -> in.optional(form.reader));
    }

    private static Form ofEnum(Class<?> type) {
        Object[] constants = type.getEnumConstants();
        return new Form((constant, out) -> out.choice((Enum<?>) constant), in -> constants[in.below(constants.length)]);
    }

    private static Form ofSealed(Class<?> type) {
        Map<String, Class<?>> kinds = kindsOf(type).collect(Collectors.toMap(Class::getSimpleName, kind -> kind));
        return new Form(
                (value, out) -> of(value.getClass())
                        .writer
                        .accept(value, out.text(value.getClass().getSimpleName())),
                in -> {
                    Class<?> kind = kinds.get(in.text());
                    if (kind == null) {
                        throw new MalformedException("unknown kind of " + type.getSimpleName());
                    }
                    return of(kind).reader.apply(in);
                });
    }

    private static Stream<Class<?>> kindsOf(Class<?> type) {
        return type.isRecord()
                ? Stream.of(type)
                : Stream.of(Objects.requireNonNull(type.getPermittedSubclasses(), type + " has no form"))
                        .flatMap(Records::kindsOf);
    }

    private static Form ofRecord(Class<?> type) {
        RecordComponent[] components = type.getRecordComponents();
        int required = (int) Stream.of(components)
                .takeWhile(each -> each.getType() != Optional.class)
                .count();
        List<Form> forms =
                Stream.of(components).map(each -> of(each.getGenericType())).toList();
        Class<?>[] types = Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
        Constructor<?> constructor = reflect(() -> type.getConstructor(types));
        return new Form(
                (value, out) -> {
                    List<byte[]> additions = new ArrayList<>();
                    for (int i = 0; i < components.length; i++) {
                        Method accessor = components[i].getAccessor();
                        Encoder to = i < required ? out : new Encoder();
                        forms.get(i).writer.accept(reflect(() -> accessor.invoke(value)), to);
                        if (i >= required) {
                            additions.add(to.finish());
                        }
                    }
                    out.list(additions, (bytes, to) -> to.bytes(bytes));
                },
                in -> {
                    Object[] parts = new Object[components.length];
                    Arrays.setAll(parts, i -> i < required ? forms.get(i).reader.apply(in) : Optional.empty());
                    int additions = in.count();
                    for (int i = required; i - required < additions; i++) {
                        byte[] addition = in.bytes();
                        if (i < parts.length) {
                            parts[i] = Decoder.whole(addition, forms.get(i).reader);
                        }
                    }
                    return reflect(() -> constructor.newInstance(parts));
                });
    }

    private static <T> T reflect(Callable<T> call) {
        try {
            return call.call();
        } catch (Exception e) {
            throw e.getCause() instanceof RuntimeException thrown ? thrown : new IllegalStateException(e);
        }
    }
}
