package dev.vatline.api;

import java.util.Objects;

/** Why a promise failed. Its type, message and origin are those of the first cause. It can be saved and passed. */
public final class Failure extends RuntimeException {
    /** What became of the call. */
    public enum Certainty {
        /** The method never started, or a full vat refused its whole turn, so it is safe to refund or to try again. */
        NOT_RUN,
        /**
         * The method started. Either it threw, which undid its turn, or it took effect and returned a promise that
         * failed. A method whose callers must tell these apart refuses with an exception class of its own.
         */
        THREW,
        /** The method may have taken effect. */
        UNKNOWN
    }

    private final Certainty certainty;
    private final String type;
    private final String message;
    private final String origin;
    private final String details;

    public Failure(Certainty certainty, String type, String message, String origin) {
        this(certainty, type, message, origin, "");
    }

    public Failure(Certainty certainty, String type, String message, String origin, String details) {
        super(null, null, false, false);
        this.certainty = certainty;
        this.type = type;
        this.message = message;
        this.origin = origin;
        this.details = details;
    }

    /** The failure that an error stands for. A {@code Failure} stands for itself. */
    public static Failure of(Throwable error, String origin) {
        if (error instanceof Failure failure) {
            return failure;
        }
        String message = Objects.requireNonNullElse(error.getMessage(), "");
        return new Failure(Certainty.THREW, typeOf(error.getClass()), message, origin);
    }

    private static String typeOf(Class<?> exception) {
        SavedAs renamed = exception.getAnnotation(SavedAs.class);
        return renamed == null ? exception.getSimpleName() : renamed.value();
    }

    public Certainty certainty() {
        return certainty;
    }

    /** The simple name of the exception's class or its {@link SavedAs}, or one of the system's types such as {@code UnknownMethod}. */
    public String type() {
        return type;
    }

    /** Whether the first cause was an exception with this class's simple name, or its {@link SavedAs}. Subclasses do not count. */
    public boolean is(Class<? extends Throwable> cause) {
        return type.equals(cause.getSimpleName()) || type.equals(typeOf(cause));
    }

    /** Whether the first cause was a connection that passed its hard cap. */
    public boolean isCut() {
        return type.equals("ConnectionCut");
    }

    public String message() {
        return message;
    }

    /** Where it began: a vat and its method, a client or a kernel. */
    public String origin() {
        return origin;
    }

    /** For an error that JavaScript threw, its name, properties and cause as JSON. Otherwise empty. */
    public String details() {
        return details;
    }

    @Override
    public String getMessage() {
        String fate = switch (certainty) {
            case NOT_RUN -> "not run";
            case THREW -> "threw";
            case UNKNOWN -> "outcome unknown";
        };
        return type + ": " + message + " (" + fate + "; from " + origin + ")";
    }
}
