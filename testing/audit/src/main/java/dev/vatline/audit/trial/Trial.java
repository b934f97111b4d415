package dev.vatline.audit.trial;

import dev.vatline.audit.check.Evidence;
import java.util.Random;
import java.util.function.Supplier;

/** One small experiment. Its evidence is read only after the last fault, so that a late repeat or loss shows. */
public interface Trial {
    Supplier<Evidence> run(Stage stage, Random random);
}
