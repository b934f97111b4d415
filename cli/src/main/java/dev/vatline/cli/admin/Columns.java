package dev.vatline.cli.admin;

import dev.vatline.node.metadata.Labels;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A table for a terminal. Cells are cleaned of control characters, since programs and clients choose some of them. */
public final class Columns {
    private final List<String[]> rows = new ArrayList<>();
    private final int[] widths;

    public Columns(String... headings) {
        widths = new int[headings.length];
        add((Object[]) headings);
    }

    /** A cell that is null or left out shows as a dash. */
    public void add(@Nullable Object... cells) {
        String[] row = new String[widths.length];
        for (int i = 0; i < row.length; i++) {
            Object cell = i < cells.length ? cells[i] : null;
            row[i] = cell == null ? "-" : Labels.printable(cell.toString());
            widths[i] = Math.max(widths[i], row[i].length());
        }
        rows.add(row);
    }

    @Override
    public String toString() {
        StringBuilder text = new StringBuilder();
        for (String[] row : rows) {
            for (int i = 0; i < row.length - 1; i++) {
                text.append(row[i]).repeat(' ', widths[i] - row[i].length() + 2);
            }
            text.append(row[row.length - 1]).append(System.lineSeparator());
        }
        return text.toString();
    }
}
