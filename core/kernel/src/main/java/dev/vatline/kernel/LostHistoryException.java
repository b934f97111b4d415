package dev.vatline.kernel;

/**
 * A peer has seen commits of this kernel that its rows lack. Either another replica now leads, or the only disk has
 * gone back in time. This instance must not go on.
 */
public final class LostHistoryException extends RuntimeException {
    public LostHistoryException(String message) {
        super(message);
    }
}
