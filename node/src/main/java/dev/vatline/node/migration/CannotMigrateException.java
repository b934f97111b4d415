package dev.vatline.node.migration;

/** This release cannot take some stored data, and has not changed it. The message is for an operator. */
public final class CannotMigrateException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    CannotMigrateException(String message) {
        super(message);
    }
}
