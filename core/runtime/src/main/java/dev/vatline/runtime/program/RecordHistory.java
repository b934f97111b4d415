package dev.vatline.runtime.program;

import dev.vatline.values.EarlierForm;
import dev.vatline.values.OtherVersions;
import dev.vatline.values.RecordShape;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * How a program's records have changed, and when.
 *
 * @param byClass the oldest first, under the running version's names for its classes
 */
public record RecordHistory(Map<String, List<EarlierForm>> byClass) {
    public static final RecordHistory NONE = new RecordHistory(Map.of());

    public List<EarlierForm> of(Class<?> record) {
        return byClass.getOrDefault(record.getName(), List.of());
    }

    public boolean changesAt(long timeMillis) {
        return byClass.values().stream().anyMatch(forms -> forms.getLast().untilMillis() == timeMillis);
    }

    /** The {@linkplain OtherVersions#key keys} of the components that one version had, and that one which ran after it lacked. */
    public Set<String> lapsed() {
        Set<String> lapsed = new HashSet<>();
        byClass.forEach((name, forms) -> {
            Set<String> had = new HashSet<>();
            for (EarlierForm form : forms) {
                had.stream()
                        .filter(component -> !form.components().contains(component))
                        .forEach(component -> lapsed.add(OtherVersions.key(name, component)));
                had.addAll(form.components());
            }
        });
        return lapsed;
    }

    /** The records of one version. */
    public static final class Records {
        private final SchemaBuilder found;
        private final Map<String, RecordShape> byClass = new HashMap<>();

        public Records(byte[] jar, LoadedProgram program) {
            found = new SchemaBuilder(new CodeReach(new Jar(jar).programClasses()));
            program.durableTypes().forEach(found::addClass);
            found.records()
                    .keySet()
                    .forEach(record -> byClass.putIfAbsent(record.type().getName(), record));
        }

        /** The one with another version's record's name, or else in one of its places, since names are not saved. */
        private Optional<RecordShape> counterpartOf(RecordShape record, List<String> paths) {
            return Optional.ofNullable(byClass.get(record.type().getName()))
                    .or(() -> paths.stream()
                            .map(found.recordsByPath()::get)
                            .filter(Objects::nonNull)
                            .findFirst());
        }
    }

    /** This, after a switch of versions. */
    public RecordHistory after(Records from, Records to, long nowMillis) {
        Map<String, List<EarlierForm>> next = new TreeMap<>();
        to.found
                .records()
                .forEach((record, paths) -> from.counterpartOf(record, paths).ifPresent(before -> {
                    List<EarlierForm> forms = new ArrayList<>(of(before.type()));
                    EarlierForm last = EarlierForm.of(before, nowMillis);
                    if (!last.equals(EarlierForm.of(record, nowMillis))) {
                        forms.add(last);
                    }
                    next.putIfAbsent(record.type().getName(), forms);
                }));
        next.values().removeIf(List::isEmpty);
        return new RecordHistory(next);
    }
}
