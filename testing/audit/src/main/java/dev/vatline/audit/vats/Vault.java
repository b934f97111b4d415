package dev.vatline.audit.vats;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import java.util.Arrays;
import java.util.List;

/** Keeps, makes and passes on byte arrays of any size. */
public interface Vault extends Remote {
    /** Stands for one array. */
    record Mark(int length, int hash) {
        public static Mark of(byte[] bytes) {
            return new Mark(bytes.length, Arrays.hashCode(bytes));
        }
    }

    /** Bytes that differ throughout for each seed. */
    static byte[] noise(long seed, int length) {
        byte[] bytes = new byte[length];
        long state = seed;
        for (int index = 0; index < length; index++) {
            state = state * 6364136223846793005L + 1442695040888963407L;
            bytes[index] = (byte) (state >>> 56);
        }
        return bytes;
    }

    /** Returns the array's position. */
    Promise<Integer> keep(byte[] bytes);

    /** Keeps noise of its own making, and then throws if so told. */
    Promise<Integer> make(long seed, int length, boolean isRefused);

    /** Once there is room, sends on the array at a position, and then an empty one. */
    Promise<Integer> pass(int position, Vault next);

    /** Once an array has come, passes its settled promise on in so many calls of one turn. */
    Promise<Integer> share(Promise<byte[]> array, Vault next, int calls);

    /** Notes the array of a promise that must have settled, and returns the note's position. */
    Promise<Integer> inspect(Promise<byte[]> array);

    Promise<byte[]> fetch(int position);

    /** The arrays as they were when they came. */
    Promise<List<Mark>> read();
}
