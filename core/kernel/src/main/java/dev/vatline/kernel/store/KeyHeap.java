package dev.vatline.kernel.store;

import java.util.Arrays;

/** Keys, with the least first. They lie in one array, since a tree of them waits for memory twice at each level. */
final class KeyHeap {
    /** So many keys fill a line of the processor's cache. */
    private static final int CHILDREN = 4;

    private long[] numbers = {};
    private int size;

    int size() {
        return size;
    }

    /** The least, or {@link Key#END} if there is none. */
    Key first() {
        return size == 0 ? Key.END : new Key(numbers[0], numbers[1]);
    }

    void add(Key key) {
        if (2 * size == numbers.length) {
            numbers = Arrays.copyOf(numbers, 4 * size + 2);
        }
        int index = size++;
        for (;
                index > 0 && !isBefore((index - 1) / CHILDREN, key.major(), key.minor());
                index = (index - 1) / CHILDREN) {
            move((index - 1) / CHILDREN, index);
        }
        numbers[2 * index] = key.major();
        numbers[2 * index + 1] = key.minor();
    }

    Key removeFirst() {
        Key first = first();
        int last = --size;
        int hole = 0;
        while (hole < last) {
            int least = last;
            for (int child = CHILDREN * hole + 1; child <= Math.min(CHILDREN * (hole + 1), last - 1); child++) {
                least = isBefore(child, numbers[2 * least], numbers[2 * least + 1]) ? child : least;
            }
            move(least, hole);
            hole = least;
        }
        return first;
    }

    private boolean isBefore(int index, long major, long minor) {
        return numbers[2 * index] < major || (numbers[2 * index] == major && numbers[2 * index + 1] < minor);
    }

    private void move(int from, int to) {
        numbers[2 * to] = numbers[2 * from];
        numbers[2 * to + 1] = numbers[2 * from + 1];
    }
}
