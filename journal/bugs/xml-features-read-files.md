# An XML reader's features let a document read the node's files

**Showed.** A program turned on XInclude with `setFeature` or `setAttribute`, or `continue-after-fatal-error`. A caller's document then read any file
of the node, and opened sockets. XPath's `system-property()` read the node's properties.

**Cause.** The guard refused only settings whose value was text. It did not see `setFeature`, and let every `Boolean` and null through.

**Fix.** `XmlRules` lists the features that may be turned on and the properties that may be set. Any feature may be turned off. Secure processing does not
remove `system-property`, so an expression that calls it is refused. Reading through what else libraries may use found three more: `Integer.getInteger` and its
kin now find no property, and `ZoneRulesProvider`'s mutators and `resolveConstantDesc` are refused.

**Costs.** A setting that is not listed throws a `SecurityException` when it is reached. Deployed jars still load.

**Test.** `LibrariesTest.anXmlSettingThatCouldReachTheNodeIsRefused`, `theUsualXmlSettingsAreAllowed`.

Found by: an independent review of cedfcb98, by models.
