package dev.vatline.runtime.program;

import dev.vatline.api.Durable;
import dev.vatline.api.spi.CurrentTurn;
import dev.vatline.runtime.vat.Code;
import dev.vatline.runtime.vat.ObjectType;
import dev.vatline.values.LabelSet;
import dev.vatline.values.RemoteType;
import dev.vatline.values.ValueException;
import dev.vatline.values.ValueReader;
import dev.vatline.values.Values;
import java.lang.classfile.ClassModel;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.InaccessibleObjectException;
import java.lang.reflect.Modifier;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One version of a deployed program: checked, metered and initialized, in a class loader of its own. */
public final class LoadedProgram implements MeteredCode {
    /** How a {@link ValueException} starts if it is about a field or a method. */
    private static final Pattern MEMBER_AT_FAULT = Pattern.compile("(?:field )?[^ .]+\\.([^ .:]+): ");

    /** Each takes a class. A program with more generates only those that it uses, at their first use. */
    private static final int MOST_PREPARED_METHODS = 1000;

    private final Map<String, ObjectType> durableTypes = new TreeMap<>();
    /** The same, as turns look for them. */
    private LabelSet savedNames = new LabelSet(List.of());

    private ObjectType[] typesInOrder = {};

    /** What initializers make can stay for good, so all of them share one turn's allowance. */
    private long initializersBytes;

    private TurnBudget budget;
    private final boolean isTrusted;
    private final boolean hasLibraries;
    private final ProgramLoader loader;
    private final List<String> classNames;

    /** Why it must not run. An earlier release may have run it, so its types can still be asked for. */
    private final List<String> objections;

    private volatile @Nullable ProgramCopies copies;
    private volatile @Nullable LibraryState libraryState;
    private volatile boolean hasBrokenCallSite;

    private LoadedProgram(Jar jar) {
        Rehearsal.run();
        budget = jar.isTrusted() ? TurnBudget.DEPLOYED.blocking() : TurnBudget.DEPLOYED;
        isTrusted = jar.isTrusted();
        hasLibraries = !jar.libraries().isEmpty();
        Map<String, ClassModel> models = jar.programClasses();
        SourceLines places = new SourceLines(models);
        Rewriter rewriter = new Rewriter(models, jar.libraries(), isTrusted);
        if (!isTrusted) {
            new BytecodeCheck(models, rewriter, places).inspect();
        }
        TimelessCode code = new TimelessCode(models);
        models.forEach((name, model) -> rewriter.addOwn(name, model, places, code));
        ProgramRefused.throwIfAny(RecordedMarks.misplacedIn(models.values()));
        loader = new ProgramLoader(rewriter);
        if (isTrusted) {
            // Its initializers can have effects, so each waits for its class's first use.
            classNames = List.of();
            objections = List.of();
            addDurableTypes(jar.durableClasses().<Class<?>>map(this::define).toList(), places);
            copies = new ProgramCopies(this);
            return;
        }
        List<Class<?>> classes = new ArrayList<>();
        Origins origins = Origins.during(() -> models.keySet().forEach(name -> classes.add(initialize(name, places))));
        objections = new Statics(loader, places, origins).problems(classes);
        addDurableTypes(classes, places);
        classNames = classes.stream().map(Class::getName).toList();
        copies = hasLibraries ? new ProgramCopies(this) : null;
        int methods = models.values().stream()
                .filter(model -> model.flags().has(AccessFlag.INTERFACE))
                .mapToInt(model -> model.methods().size())
                .sum();
        if (!hasLibraries && methods <= MOST_PREPARED_METHODS) {
            durableTypes.values().forEach(ObjectType::prepare);
        }
    }

    /** Throws {@link ProgramRefused} with every reason that the first failing stage found. */
    public static LoadedProgram load(byte[] jar) {
        LoadedProgram program = inspect(jar);
        ProgramRefused.throwIfAny(program.objections);
        return program;
    }

    /**
     * Throws {@link ProgramRefused} if it must not become a program's new version. Libraries are judged only here, since
     * that initializes every class that it can reach.
     *
     * @param jar the one that it was loaded from
     */
    public LoadedProgram requireDeployable(Supplier<byte[]> jar, Vouches vouches) {
        return judge(jar, vouches, true);
    }

    /** The same for a jar that was deployed before libraries were judged. It is held to the rules of 0.4.0. */
    public LoadedProgram requireStillFit(Supplier<byte[]> jar) {
        return judge(jar, Vouches.NONE, false);
    }

    /** Its listed libraries' fields that could hold state, and that were never reviewed. */
    public List<String> unreviewedFields(Supplier<byte[]> jar) {
        return libraryState(jar).map(LibraryState::unreviewedFields).orElse(List.of());
    }

    private LoadedProgram judge(Supplier<byte[]> jar, Vouches vouches, boolean isNew) {
        ProgramRefused.throwIfAny(objections);
        libraryState(jar).ifPresent(state -> ProgramRefused.throwIfAny(state.problems(vouches, isNew)));
        return this;
    }

    private Optional<LibraryState> libraryState(Supplier<byte[]> jar) {
        if (libraryState == null && hasLibraries && !isTrusted) {
            libraryState = refusingBadClasses(() -> new LibraryState(new Jar(jar.get()), loader.afresh()));
        }
        return Optional.ofNullable(libraryState);
    }

    /** As {@link #load}, but what it returns may have static fields that can change, and then refuses to run. */
    static LoadedProgram inspect(byte[] jar) {
        try {
            return loadOnce(jar);
        } catch (OutOfMemoryError _) {
            // Another thread may have filled the heap, so that is not yet a reason to refuse a program.
            System.gc();
        }
        try {
            return loadOnce(jar);
        } catch (OutOfMemoryError full) {
            if (HeapGuard.isFull(0)) {
                throw full;
            }
            throw new ProgramRefused("the jar cannot be loaded: an initializer asked for more memory than there is");
        }
    }

    private static LoadedProgram loadOnce(byte[] jar) {
        return refusingBadClasses(() -> new LoadedProgram(new Jar(jar)));
    }

    private static <T> T refusingBadClasses(Supplier<T> loading) {
        try {
            return outsideTurn(loading);
        } catch (IllegalArgumentException
                | IndexOutOfBoundsException
                | InaccessibleObjectException
                | LinkageError error) {
            throw new ProgramRefused("the jar has a class that cannot be loaded: " + error);
        }
    }

    /** Initializers are the program's code. They must not act in the turn that has them run. */
    private static <T> T outsideTurn(Supplier<T> loading) {
        CurrentTurn outer = CurrentTurn.set(null);
        try {
            return Meter.current().unhurried(loading);
        } finally {
            CurrentTurn.set(outer);
            LibraryLocals.clear();
        }
    }

    /** The code for one turn of a program that was deployed from this jar. With no library, its classes hold only constants. */
    public Code codeOf(String program) {
        ProgramRefused.throwIfAny(objections);
        if (copies == null && hasBrokenCallSite) {
            // Threads that race each make one, and all but the last are used for one turn.
            copies = new ProgramCopies(this);
        }
        ProgramCopies own = copies;
        return own == null ? this : own.of(program);
    }

    @Override
    public boolean isTrusted() {
        return isTrusted;
    }

    /** Lets a test of many runaway turns wait less for each. */
    void limitProcessorTime(Duration limit) {
        budget = budget.withTime(limit);
    }

    @Override
    public void startBudget() {
        Meter.current().start(budget);
    }

    @Override
    public void endBudget() {
        Meter.current().end();
        if (Meter.current().hasBrokenCallSite()) {
            hasBrokenCallSite = true;
        }
    }

    /** The same classes again. Should an initializer fail this time, they are initialized at their first use. */
    ProgramLoader initializedCopy() {
        return outsideTurn(() -> {
            ProgramLoader copy = loader.afresh();
            List<Class<?>> classes = new ArrayList<>();
            try {
                for (String name : classNames) {
                    Class<?> type = Class.forName(name, false, copy);
                    var _ = type.getDeclaredFields();
                    startBudget();
                    classes.add(Class.forName(name, true, copy));
                    checkBudget();
                    endBudget();
                }
                startBudget();
                copy.share(SharedObjects.of(classes, copy));
                return copy;
            } catch (OutOfMemoryError full) {
                throw full;
            } catch (ClassNotFoundException | RuntimeException | Error _) {
                return loader.afresh();
            } finally {
                endBudget();
            }
        });
    }

    public Collection<ObjectType> durableTypes() {
        return durableTypes.values();
    }

    @Override
    public Class<?> durableClass(String savedName) {
        ObjectType type = durableTypes.get(savedName);
        if (type != null) {
            return type.type();
        }
        // A new vat's blueprint can give a renamed class's present name.
        return durableTypes.values().stream()
                .map(ObjectType::type)
                .filter(durable -> durable.getName().equals(savedName))
                .findFirst()
                .orElseThrow(() -> ValueException.unsupported("the program has no durable class "
                        + Values.quote(savedName) + "; it has " + durableTypes.keySet()));
    }

    @Override
    public ObjectType typeAt(ValueReader in) {
        int index = in.indexIn(savedNames);
        return index == LabelSet.UNKNOWN ? MeteredCode.super.typeAt(in) : typesInOrder[index];
    }

    @Override
    public String savedName(ObjectType type) {
        return type.savedName();
    }

    private Class<?> define(String internalName) {
        try {
            return loader.loadClass(internalName.replace('/', '.'));
        } catch (ClassNotFoundException error) {
            throw new LinkageError(internalName, error);
        }
    }

    /** All at once and now, because an initializer that was aborted in one vat's turn would fail every vat. */
    private Class<?> initialize(String internalName, SourceLines places) {
        String name = internalName.replace('/', '.');
        Meter meter = Meter.current();
        try {
            Class<?> type = Class.forName(name, false, loader);
            // This links it, and finds a missing class in a field's type, before the clock starts.
            var _ = type.getDeclaredFields();
            startBudget();
            Class.forName(name, true, loader);
            initializersBytes += meter.allocatedBytes();
            meter.checkTotal((double) initializersBytes);
            checkBudget();
            return type;
        } catch (OutOfMemoryError full) {
            throw full;
        } catch (ClassNotFoundException | Error error) {
            Throwable cause = error.getClass() == ExceptionInInitializerError.class
                    ? Objects.requireNonNullElse(error.getCause(), error)
                    : error;
            // An exception of the program's own class would run its code to describe itself.
            throw new ProgramRefused(
                    loader.owns(cause.getClass())
                            ? places.ofMember(internalName, "<clinit>") + ": the class cannot be initialized: "
                                    + cause.getClass().getName()
                            : places.ofError(cause, internalName) + ": the class cannot be initialized: "
                                    + describe(cause));
        } finally {
            endBudget();
        }
    }

    private static String describe(Throwable error) {
        return error instanceof Meter.TurnAborted aborted ? aborted.reason : error.toString();
    }

    /** It has a budget because it makes the program's conversions, which are metered code. */
    private ObjectType describeDurable(Class<?> type) {
        startBudget();
        try {
            ObjectType durable = ObjectType.of(type);
            durable.interfaces().values().forEach(RemoteType::of);
            return durable;
        } finally {
            endBudget();
        }
    }

    private void addDurableTypes(List<Class<?>> classes, SourceLines places) {
        List<String> problems = new ArrayList<>();
        for (Class<?> type : classes) {
            String name = SourceLines.nameOf(type);
            try {
                if (Durable.class.isAssignableFrom(type) && !Modifier.isAbstract(type.getModifiers())) {
                    ObjectType durable = describeDurable(type);
                    if (durableTypes.put(durable.savedName(), durable) != null) {
                        problems.add(places.ofClass(name) + ": two classes are saved as " + durable.savedName());
                    }
                }
            } catch (ValueException error) {
                Matcher member = MEMBER_AT_FAULT.matcher(error.getMessage());
                String place = member.lookingAt() ? places.ofMember(name, member.group(1)) : places.ofClass(name);
                problems.add(place + ": " + error.getMessage());
            } catch (TypeNotPresentException | LinkageError | Meter.TurnAborted error) {
                problems.add(places.ofClass(name) + ": the class cannot be loaded: " + error);
            }
        }
        ProgramRefused.throwIfAny(problems);
        savedNames = new LabelSet(durableTypes.keySet());
        typesInOrder = durableTypes.values().toArray(ObjectType[]::new);
    }
}
