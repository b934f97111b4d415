package dev.vatline.runtime.host;

import dev.vatline.values.directory.FrontDesk;

/**
 * The one object of each kernel's system vat. A client or a vat calls its own kernel's, at the {@link FrontDesk}, which
 * checks the caller's grant and passes the work on. The other methods are for hosts alone.
 */
interface Host
        extends FrontDesk,
                Calls.OfReception,
                Calls.OfAuditCopies,
                Calls.OfShard,
                Calls.OfMisses,
                Calls.OfCreationSearch,
                Calls.OfCreationsUnderWay,
                Calls.OfHeldVats,
                Calls.OfStampedChanges,
                Calls.OfServiceNames,
                Calls.OfOldLanes,
                Calls.OfWhereabouts,
                Calls.OfNeighbours,
                Calls.OfRelocation,
                Calls.OfBuilder,
                Calls.OfAdopting,
                Calls.OfSessionNames,
                Calls.OfKeyedCalls,
                Calls.OfPostReplies,
                Calls.OfLostKeys,
                Calls.OfShownReferences,
                Calls.OfTickets,
                Calls.OfReleases,
                Calls.OfTrialReleases,
                Calls.OfCallerSwitch,
                Calls.OfSubscriptions,
                Calls.OfTopicFeeder,
                Calls.OfHistoryIndex,
                Calls.OfRegistry,
                Calls.OfRounds,
                Calls.OfStoredVersions,
                Calls.OfRelisting {}
