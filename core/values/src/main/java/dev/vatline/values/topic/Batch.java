package dev.vatline.values.topic;

import dev.vatline.api.Caller;
import dev.vatline.api.Event;
import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.values.NamesOnly;
import dev.vatline.values.Packed;
import dev.vatline.values.RemoteType;
import dev.vatline.values.Scope;
import dev.vatline.values.Shape;
import dev.vatline.values.Shapes;
import dev.vatline.values.Uuids;
import dev.vatline.values.Values;
import dev.vatline.wire.Requester;
import dev.vatline.wire.TopicEntry;
import dev.vatline.wire.Value;
import java.lang.reflect.Type;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Entries of one topic from one kernel. Their items stay as they were written, for whoever has their classes.
 *
 * @param programs of the entries' vats, by the index from which each holds, from cluster version 7 on. A reader of release 0.6.0 refuses a batch that has them.
 */
public record Batch(String topic, byte[] entries, Optional<NavigableMap<Integer, String>> programs) {
    public static Batch of(String topic, List<TopicEntry> entries) {
        return new Batch(topic, new Encoder().list(entries, TopicEntry::write).finish(), Optional.empty());
    }

    /** Takes one program for each entry. */
    public Batch withPrograms(List<String> ofEntries) {
        NavigableMap<Integer, String> changes = new TreeMap<>();
        for (int index = 0; index < ofEntries.size(); index++) {
            if (index == 0 || !ofEntries.get(index).equals(ofEntries.get(index - 1))) {
                changes.put(index, ofEntries.get(index));
            }
        }
        return new Batch(topic, entries, Optional.of(changes));
    }

    public Batch withoutPrograms() {
        return new Batch(topic, entries, Optional.empty());
    }

    /** The message that gives this to a service. */
    public Packed message(Scope scope) {
        return Packed.of(Values.message(Subscriber.RECEIVE, List.of(this), scope), scope);
    }

    /** The one in a message to a service, if that is what the message has. */
    public static Optional<Batch> in(Value message) {
        return Values.methodOf(message).equals(Subscriber.RECEIVE)
                ? Optional.ofNullable((Batch) RemoteType.of(Subscriber.class)
                        .read(message, NamesOnly.SCOPE)
                        .arguments()[0])
                : Optional.empty();
    }

    public List<TopicEntry> list() {
        return Decoder.whole(entries, in -> in.list(TopicEntry::read));
    }

    /** An item that does not have this type spoils only its own event. */
    public <T> List<Event<T>> events(Type type, Scope scope) {
        Shape shape = Shapes.of(type);
        List<TopicEntry> all = list();
        return IntStream.range(0, all.size())
                .mapToObj(index -> this.<T>event(
                        all.get(index),
                        programs.map(each -> each.floorEntry(index).getValue()),
                        shape,
                        scope))
                .toList();
    }

    @SuppressWarnings("unchecked")
    private <T> Event<T> event(TopicEntry entry, Optional<String> program, Shape shape, Scope scope) {
        T item = null;
        String problem = "it has no value";
        try {
            item = (T) Values.decode(new Value(entry.item(), Value.EMPTY.references()), shape, scope);
        } catch (RuntimeException error) {
            problem = error.toString();
        }
        return new Event<>(
                Uuids.keyOf(entry.id()),
                topic,
                entry.vat(),
                program,
                entry.number(),
                Instant.ofEpochMilli(entry.timeMillis()),
                callerOf(entry.requester()),
                item,
                item == null ? Optional.of(problem) : Optional.empty());
    }

    /** Its events as JSON has them. */
    public List<Map<String, @Nullable Object>> plain() {
        return events(Object.class, NamesOnly.SCOPE).stream().map(Batch::plain).toList();
    }

    public static Optional<Caller> callerOf(@Nullable Requester requester) {
        return Optional.ofNullable(requester)
                .filter(any -> !any.holder().isEmpty())
                .map(known -> new Caller(known.holder(), Optional.ofNullable(known.key()), known.isDirect()));
    }

    private static Map<String, @Nullable Object> plain(Event<Object> event) {
        Map<String, @Nullable Object> fields = new LinkedHashMap<>();
        fields.put("id", event.id().toString());
        fields.put("topic", event.topic());
        fields.put("vat", event.vat());
        fields.put("program", event.program().orElse(null));
        fields.put("number", event.number());
        fields.put("time", event.time().toString());
        fields.put("caller", event.caller().map(Batch::plain).orElse(null));
        fields.put("item", event.unreadable().isEmpty() ? event.item() : null);
        event.unreadable().ifPresent(why -> fields.put("unreadable", why));
        return fields;
    }

    private static Map<String, @Nullable Object> plain(Caller caller) {
        Map<String, @Nullable Object> fields = new LinkedHashMap<>();
        fields.put("holder", caller.holder());
        fields.put("key", caller.key().orElse(null));
        fields.put("isDirect", caller.isDirect());
        return fields;
    }
}
