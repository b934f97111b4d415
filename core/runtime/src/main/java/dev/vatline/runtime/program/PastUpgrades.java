package dev.vatline.runtime.program;

import dev.vatline.runtime.program.Schema.Mark;
import dev.vatline.runtime.program.Schema.Part;
import dev.vatline.runtime.vat.ObjectType;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * A program's stored versions, as if this release had checked each.
 *
 * @param unsetFields the fields and tables that old objects may have got with zero or nothing in them, and that no later
 *     migration sets
 * @param changedComponents those whose names are in two forms, and may not mean the same in both. A promise can hold either for
 *     ever, so they stay though a later form renames them.
 */
public record PastUpgrades(Schema saved, Set<String> unsetFields, Set<String> changedComponents) {
    /**
     * Of jars in the order of their versions. One that is absent, or that this release refuses, is left out.
     *
     * @param history as the cluster noted it, which also knows the versions that were dropped
     */
    public static PastUpgrades of(List<Optional<byte[]>> jars, Schema history) {
        Schema saved = Schema.empty();
        Conduct last = Conduct.UNKNOWN;
        Set<String> unset = new TreeSet<>();
        Set<String> changed = new TreeSet<>();
        Set<String> compared = new HashSet<>();
        for (Optional<byte[]> jar : jars) {
            try {
                if (jar.isPresent()) {
                    Collection<ObjectType> types = LoadedProgram.load(jar.get()).durableTypes();
                    Upgrade upgrade = new Upgrade(saved, Schema.of(jar.get(), types));
                    Conduct conduct = Conduct.of(jar.get(), types);
                    Conduct earlier = last;
                    unset.removeIf(field -> isAnswered(field, upgrade, earlier, conduct));
                    unset.addAll(ConductCheck.unsetFields(upgrade, last, conduct));
                    if (saved.parts().isEmpty() && jars.indexOf(jar) > 0) {
                        unset.addAll(addedUnseen(conduct, history));
                    }
                    saved = upgrade.merged();
                    last = conduct;
                    changed.addAll(conduct.changedComponents.keySet());
                    compared.addAll(conduct.comparedComponents);
                }
            } catch (ProgramRefused _) {
                // The next one is compared with the one before it.
            }
        }
        new ComponentHistory(history.isComplete() ? history : saved)
                .namesInSeveralForms().stream()
                        .filter(component -> !compared.contains(component))
                        .forEach(changed::add);
        return new PastUpgrades(saved, unset, changed);
    }

    /** What the oldest stored version's constructors set, that a version before it may have lacked, and that no migration sets. The history does not say when a table was added. */
    private static Set<String> addedUnseen(Conduct oldest, Schema history) {
        Set<String> fields = new TreeSet<>();
        oldest.classes.forEach((type, conduct) -> {
            for (int form = 1; form <= conduct.migrations().size() + 1; form++) {
                String path = Schema.formPath(type, form);
                for (String field : conduct.constructed()) {
                    Part part = history.parts().get(path + field);
                    boolean isGiven = form <= conduct.migrations().size()
                            && conduct.migrations().get(form - 1).given().contains(field);
                    if (history.parts().containsKey(path) && !isGiven && (part == null || part.is(Mark.LATE))) {
                        fields.add(type + field.replace("{}", ""));
                    }
                }
            }
        });
        return fields;
    }

    /** Whether a version no longer has a field, or has a new form, and sets the field in each migration to that. */
    private static boolean isAnswered(String subject, Upgrade upgrade, Conduct before, Conduct after) {
        String type = subject.substring(0, subject.lastIndexOf('.'));
        String field = subject.substring(type.length());
        Conduct.OfClass next = after.classes.get(type);
        Conduct.OfClass last = before.classes.get(type);
        if (next == null || last == null) {
            return next == null;
        }
        String present = Schema.formPath(type, next.migrations().size() + 1);
        boolean isKept = upgrade.next().parts().containsKey(present + field)
                || upgrade.next().parts().containsKey(type + field + "{}");
        return !isKept
                || (next.migrations().size() > last.migrations().size()
                        && next.migrations().stream()
                                .allMatch(each -> each.given().contains(field)
                                        || each.given().contains(field + "{}")));
    }
}
