package dev.vatline.runtime.program;

import dev.vatline.runtime.program.Conduct.OfClass;
import dev.vatline.runtime.program.Conduct.OfMigration;
import dev.vatline.runtime.program.Conduct.Work;
import dev.vatline.runtime.program.RecordCode.Absence;
import dev.vatline.runtime.program.RecordCode.Risk;
import dev.vatline.runtime.program.Schema.Mark;
import dev.vatline.runtime.program.Schema.Part;
import dev.vatline.runtime.program.StartedWork.Start;
import dev.vatline.runtime.program.Upgrade.Problem;
import dev.vatline.runtime.program.Vouches.Claim;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Whether old values keep their meaning under a new version's code. Whatever a constructor newly does, each migration must be
 * sure to do too. It is compared with the newest version before it, which has answered for all the earlier ones.
 */
public final class ConductCheck {
    private static final OfMigration NO_MIGRATION = new OfMigration(Set.of(), Work.NONE);

    private final Upgrade upgrade;
    private final Conduct before;
    private final Conduct after;
    private final Set<Problem> problems = new LinkedHashSet<>();
    private final Set<String> unset = new TreeSet<>();

    private ConductCheck(Upgrade upgrade, Conduct before, Conduct after) {
        this.upgrade = upgrade;
        this.before = before;
        this.after = after;
    }

    /** All the reasons to refuse an upgrade: its schema's, and then its code's. */
    public static List<Problem> problems(Upgrade upgrade, Conduct before, Conduct after, boolean allowRemovals) {
        ConductCheck check = new ConductCheck(upgrade, before, after);
        check.problems.addAll(upgrade.problems(allowRemovals));
        after.classes.forEach(check::checkClass);
        after.components.forEach(check::checkComponent);
        after.varyingForms.forEach(check::checkVaryingForm);
        upgrade.next().parts().forEach(check::checkReuse);
        after.formsWithNoNewName.forEach(check::checkNewName);
        after.changedComponents.forEach(check::checkMeaning);
        if (!allowRemovals) {
            check.checkExceptions();
        }
        check.checkSought();
        return List.copyOf(check.problems);
    }

    /** The fields and tables that an upgrade may leave without the values that a constructor gives them. */
    static Set<String> unsetFields(Upgrade upgrade, Conduct before, Conduct after) {
        ConductCheck check = new ConductCheck(upgrade, before, after);
        after.classes.forEach(check::checkClass);
        return check.unset;
    }

    private void checkClass(String type, OfClass next) {
        OfClass last = before.classes.getOrDefault(type, new OfClass(Set.of(), Map.of("", Work.NONE), List.of(), ""));
        for (int form = 1; form <= next.migrations().size() + 1 && saved(Schema.formPath(type, form)) != null; form++) {
            for (String field : next.constructed()) {
                checkField(type, form, field, last, next);
            }
            checkWork(type, form, last, next);
        }
    }

    private void checkField(String type, int form, String field, OfClass last, OfClass next) {
        int present = next.migrations().size() + 1;
        boolean isTable = field.endsWith("{}");
        String path = (isTable ? type : Schema.formPath(type, form)) + field;
        Part part = Objects.requireNonNull(upgrade.next().parts().get(path));
        boolean isInForm = !part.is(Mark.TAKEN) && isKept(path);
        boolean isNew = !isInForm
                && IntStream.rangeClosed(form + 1, present)
                        .noneMatch(later -> isKept(Schema.formPath(type, later) + field));
        boolean wasGiven =
                (isTable || !isInForm) && migration(last, form).given().contains(field);
        if (part.is(Mark.UNCLEAR) || migration(next, form).given().contains(field) || !(isNew || wasGiven)) {
            return;
        }
        String subject = type + field.replace("{}", "");
        String constructed = path + " is set only by the constructor, which does not run for old objects";
        if (!isNew || saved(Schema.formPath(type, present)) == null) {
            refuse(
                    path,
                    Claim.EMPTY,
                    subject,
                    constructed + ", and the @Migration from form " + form
                            + " may leave it zero, null or empty: " + (isTable ? "fill" : "assign or fill")
                            + " it there on every path"
                            + (isTable ? "" : ", and if it is final, remove that") + "; if they do not need it");
        } else if (form == present && !part.is(Mark.NEEDS_VALUE)) {
            refuse(
                    path,
                    Claim.EMPTY,
                    subject,
                    constructed
                            + ": give it an initializer, or add a @Migration that assigns it; if they do not need it");
        }
    }

    /** A constructor is compared with the one that had its parameters, or else with the one that is most like it. */
    private void checkWork(String type, int form, OfClass last, OfClass next) {
        Work migrating = migration(next, form).work();
        Map<Start, Long> migrated = migration(last, form).work().startsBefore(migrating);
        Map<Start, Long> offered = minus(migrating.starts(), migrated);
        Map<Start, Long> withdrawn = minus(migrated, migrating.starts());
        Set<String> unstarted = new TreeSet<>();
        next.work().forEach((parameters, constructing) -> {
            Map<Start, Long> work = constructing.starts();
            Work same = last.work().get(parameters);
            (same == null ? last.work().values() : List.of(same))
                    .stream()
                            .map(earlier -> earlier.startsBefore(constructing))
                            .map(earlier -> unpaid(owed(work, earlier, withdrawn), offered, minus(earlier, work)))
                            .min(Comparator.<Set<String>>comparingInt(Set::size).thenComparing(Set::toString))
                            .ifPresent(unstarted::addAll);
        });
        for (String what : unstarted) {
            boolean isCounted = next.work().values().stream()
                    .flatMap(work -> work.starts().keySet().stream())
                    .noneMatch(
                            start -> start.what().equals(what) && !start.guard().isEmpty());
            String problem = isCounted
                    ? " now starts " + what + " where it may not have before, and does not run for old objects:"
                            + " add a @Migration, and in the one from each form start just what is new, on every path"
                    : " starts " + what + " in a loop or a branch, and code that it can reach has changed."
                            + " It does not run for old objects: start any new work in a @Migration";
            refuse(
                    type,
                    Claim.CONSTRUCTOR,
                    type + "@" + next.fingerprint(),
                    "the constructor of " + type + problem + "; if old objects then have all the work that they need");
        }
    }

    /** What a constructor has gained, and what it still starts and a migration no longer does. */
    private static Map<Start, Long> owed(Map<Start, Long> work, Map<Start, Long> earlier, Map<Start, Long> withdrawn) {
        Map<Start, Long> owed = minus(work, earlier);
        Map<String, Long> kept = byName(minus(work, owed));
        withdrawn.forEach((start, count) -> {
            if (kept.containsKey(start.what())) {
                owed.merge(start, count, Long::sum);
            }
        });
        return owed;
    }

    /**
     * A migration pays for a start with the same code, or with one that is sure to happen if the other cannot repeat. It must
     * start no more than that. Nobody can say what is owed where a loop or a condition has changed.
     *
     * @param dropped what the constructor no longer starts in the same way
     */
    private Set<String> unpaid(Map<Start, Long> owed, Map<Start, Long> offered, Map<Start, Long> dropped) {
        Map<Start, Long> open = minus(owed, offered);
        Map<Start, Long> spare = minus(offered, owed);
        Stream<Start> unclear = Stream.concat(
                open.keySet().stream().filter(Start::mayRepeat),
                Stream.concat(
                        dropped.keySet().stream(),
                        spare.keySet().stream().filter(start -> !start.guard().isEmpty())));
        Set<String> inDoubt = unclear.map(Start::what).collect(Collectors.toSet());
        return byName(owed).keySet().stream()
                .filter(what -> inDoubt.contains(what)
                        || !Objects.equals(byName(open).get(what), byName(spare).get(what)))
                .filter(what -> isWork(what, new HashSet<>()))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Making an object is work only if its constructor starts some. */
    private boolean isWork(String what, Set<String> seen) {
        if (!what.startsWith(StartedWork.NEW)) {
            return true;
        }
        OfClass made = after.classes.get(what.substring(StartedWork.NEW.length()));
        return made != null
                && seen.add(what)
                && made.work().values().stream()
                        .flatMap(work -> work.starts().keySet().stream())
                        .anyMatch(start -> isWork(start.what(), seen));
    }

    private void checkComponent(String path, Absence absence) {
        Part next = upgrade.next().parts().get(path);
        if (next == null || saved(next.parent()) == null) {
            return;
        }
        Part part = saved(path);
        Absence earlier = before.components.getOrDefault(path, Absence.HARMLESS);
        Set<Risk> risks = absence.risks();
        Set<Risk> accepted = earlier.risks();
        boolean mayBeAbsent = part == null || part.is(Mark.LATE) || part.is(Mark.REMOVED);
        if (risks.contains(Risk.VARIES) && !accepted.contains(Risk.VARIES)) {
            refuse(
                    path,
                    Claim.RECORD,
                    Vouches.subjectOf(path),
                    path + " may have no value in saved records, and its constructor may then use a clock or chance,"
                            + " so each reading would give another: leave it as it is there, and set it where new records are made; if it is always the same");
        } else if (mayBeAbsent
                && !next.is(Mark.NEEDS_VALUE)
                && risks.contains(Risk.REFUSES)
                && !accepted.contains(Risk.REFUSES)) {
            refuse(
                    path,
                    Claim.RECORD,
                    Vouches.subjectOf(path),
                    path
                            + " is zero or empty in records that were saved without it, and its constructor may refuse that,"
                            + " so they could not be read: add a @Migration that gives it a value; if it accepts them all");
        } else if (mayBeAbsent
                && !next.is(Mark.NEEDS_VALUE)
                && !earlier.filling().isEmpty()
                && !earlier.filling().equals(absence.filling())) {
            refuse(
                    path,
                    Claim.RECORD,
                    Vouches.subjectOf(path),
                    path + " was added by an upgrade, and the code that fills it in has changed, so records"
                            + " that have not been saved since could get another value: keep that code, or add a @Migration; if they get the same");
        }
    }

    private void checkVaryingForm(String path) {
        if (saved(path) != null && !before.varyingForms.contains(path)) {
            refuse(
                    path,
                    Claim.RECORD,
                    Vouches.subjectOf(path),
                    "the @Migration of " + path
                            + " may use a clock or chance, and runs whenever a saved record is read,"
                            + " so each reading would give another: use only the old record and constants; if it always gives the same");
        }
    }

    /** An earlier form that an earlier release let take a removed name may keep it. */
    private void checkReuse(String path, Part part) {
        boolean mayHaveHadIt = before.paths.isEmpty() || before.paths.contains(path);
        if (new ComponentHistory(upgrade.saved()).isSpent(path) && !(part.is(Mark.MIGRATED) && mayHaveHadIt)) {
            problems.add(new Problem(
                    path,
                    path + " was removed, and saved records may still have an outdated value under its name:"
                            + " give it another name"));
        }
    }

    private void checkNewName(String form) {
        if (isNew(form, before.formsWithNoNewName.contains(form))) {
            refuse(
                    form,
                    Claim.RECORD,
                    Vouches.subjectOf(form),
                    form + " has only components that are Optional or that an earlier form has, so JSON and"
                            + " records that are held without their class could be taken for either:"
                            + " give a new name to a component that its @Migration sets; if each name still means the same");
        }
    }

    private void checkMeaning(String component, String present) {
        if (!before.changedComponents.containsKey(component) && isNew(present, false)) {
            refuse(
                    component,
                    Claim.RECORD,
                    Vouches.subjectOf(component),
                    component + " keeps its name, and the @Migration may change its value, so JSON and records"
                            + " that are held without their class would show the old value under that name:"
                            + " pass it on as it is, or give the new component another name; if it still means the same");
        }
    }

    /** Whether this upgrade brings a fault to a record's present form. What an earlier release accepted may stay. */
    private boolean isNew(String form, boolean hadIt) {
        boolean isPlaceKnown = saved(form.substring(0, form.lastIndexOf('#'))) != null;
        return isPlaceKnown && (saved(form) == null || (!before.paths.isEmpty() && !hadIt));
    }

    private void checkExceptions() {
        for (String name : before.exceptions) {
            if (!after.exceptions.contains(name) && !isReplaced(name)) {
                problems.add(new Problem(
                        "",
                        "the exception " + name + " is removed, and saved failures may have its name."
                                + " To rename it, mark it @SavedAs(\"" + name + "\"); if you mean it, allow removals"));
            }
        }
    }

    /** That is a renaming in all but name, so allowing removals, as some other change may need, does not cover it. */
    private void checkSought() {
        before.sought.stream()
                .filter(this::isReplaced)
                .forEach(name -> refuse(
                        "",
                        Claim.EXCEPTION,
                        name,
                        "the program no longer looks for the exception " + name
                                + ", and now looks for another, so it would miss saved failures."
                                + " To rename it, mark it @SavedAs(\"" + name
                                + "\"), or else look for both; if none matters"));
    }

    private boolean isReplaced(String exception) {
        return before.sought.contains(exception)
                && !after.sought.contains(exception)
                && !before.sought.containsAll(after.sought);
    }

    private void refuse(String near, Claim claim, String subject, String text) {
        if (claim == Claim.EMPTY) {
            unset.add(subject);
        }
        if (!upgrade.vouches().has(claim, subject)) {
            problems.add(new Problem(near, text + ", use " + claim.option(subject)));
        }
    }

    private @Nullable Part saved(String path) {
        return upgrade.saved().parts().get(path);
    }

    private boolean isKept(String path) {
        Part part = saved(path);
        return part != null && !part.is(Mark.REMOVED);
    }

    private static OfMigration migration(OfClass type, int form) {
        return form <= type.migrations().size() ? type.migrations().get(form - 1) : NO_MIGRATION;
    }

    private static Map<String, Long> byName(Map<Start, Long> work) {
        return work.entrySet().stream()
                .collect(Collectors.toMap(each -> each.getKey().what(), Map.Entry::getValue, Long::sum));
    }

    private static <T> Map<T, Long> minus(Map<T, Long> counts, Map<T, Long> taken) {
        Map<T, Long> left = new HashMap<>(counts);
        taken.forEach((key, count) -> left.computeIfPresent(key, (_, had) -> had > count ? had - count : null));
        return left;
    }
}
