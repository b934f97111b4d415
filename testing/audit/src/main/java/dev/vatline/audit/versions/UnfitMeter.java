package dev.vatline.audit.versions;

import dev.vatline.api.Durable;
import dev.vatline.api.SavedAs;

/** A version that must be refused: it has none of the methods and steps that saved messages name. */
@SavedAs(FirstMeter.SAVED_NAME)
public final class UnfitMeter extends Durable<Void> {}
