package dev.vatline.kernel.order;

import dev.vatline.kernel.frame.Copy;
import dev.vatline.kernel.frame.Steps;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import dev.vatline.wire.LabelId;
import dev.vatline.wire.NameIndex;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Kin} of objects that were made before cluster version 6, and whose copies therefore do not name it. The raise tells
 * every kernel. A copy can wait in a promise for any time, so the rows stay. Each copy gains its kin as it is adopted or sent on,
 * and so a kernel that is added later needs none of them.
 */
final class OldKin {
    private final Table<LabelId> labels;

    /** Nearly every search is in vain, and must not read the disk. */
    private final NameIndex names = new NameIndex();

    OldKin(Store store) {
        labels = store.table(Space.OLD_KIN, LabelId::write, LabelId::read);
        labels.allKeys().forEach(key -> names.add(key.major()));
    }

    /** Returns whether that is news. */
    boolean add(long object, LabelId label) {
        if (names.contains(object)) {
            return false;
        }
        names.add(object);
        labels.add(object, 0, label);
        return true;
    }

    @Nullable
    LabelId of(long name) {
        return names.contains(name) ? labels.peek(name, 0) : null;
    }

    boolean changes(Steps steps) {
        for (Steps rest = steps; rest != null && labels.size() > 0; rest = rest.rest()) {
            if (changes(rest.first().copies())) {
                return true;
            }
        }
        return false;
    }

    List<Copy> label(List<Copy> copies) {
        return labels.size() > 0 && changes(copies)
                ? copies.stream().map(this::label).toList()
                : copies;
    }

    private boolean changes(List<Copy> copies) {
        for (int i = 0; i < copies.size(); i++) {
            if (names.contains(copies.get(i).name())) {
                return true;
            }
        }
        return false;
    }

    private Copy label(Copy copy) {
        return copy instanceof Copy.OfObject old && old.kin() == null
                ? new Copy.OfObject(old.name(), old.home(), old.weight(), old.fence(), of(old.name()))
                : copy;
    }
}
