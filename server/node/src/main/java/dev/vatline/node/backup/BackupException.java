package dev.vatline.node.backup;

/** A backup could not be taken or used. The message is for an operator. */
public final class BackupException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public BackupException(String message) {
        super(message);
    }

    public BackupException(String message, Throwable cause) {
        super(message + ": " + cause, cause);
    }
}
