package dev.vatline.values;

/** A value or a message that cannot be written or read. Its kind becomes the type of the failure that it causes. */
public final class ValueException extends IllegalArgumentException {
    /** What is wrong. */
    public enum Kind {
        UNKNOWN_METHOD("UnknownMethod"),
        WRONG_TYPE("WrongType"),
        UNSUPPORTED_TYPE("UnsupportedType"),
        TOO_LARGE("ValueTooLarge"),
        TOO_DEEP("ValueTooDeep"),
        MALFORMED("MalformedValue"),
        UNSAVED_CHANGE("UnsavedChange"),
        WOULD_LOSE_DATA("WouldLoseData");

        private final String failureType;

        Kind(String failureType) {
            this.failureType = failureType;
        }
    }

    private static final int LONGEST_PATH_CHARS = 400;

    private final Kind kind;
    private final String problem;

    public ValueException(Kind kind, String problem) {
        super(problem);
        this.kind = kind;
        this.problem = problem;
    }

    public static ValueException wrongType(String problem) {
        return new ValueException(Kind.WRONG_TYPE, problem);
    }

    public static ValueException unsupported(String problem) {
        return new ValueException(Kind.UNSUPPORTED_TYPE, problem);
    }

    /** The same problem, with the place where it was met in front. */
    public ValueException in(String place) {
        return problem.length() > LONGEST_PATH_CHARS ? this : new ValueException(kind, place + ": " + problem);
    }

    public Kind kind() {
        return kind;
    }

    public String failureType() {
        return kind.failureType;
    }

    @Override
    public String getMessage() {
        return problem;
    }

    @Override
    public synchronized Throwable fillInStackTrace() {
        return this;
    }
}
