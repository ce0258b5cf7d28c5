# JNA finds its own classes, and the bindings' structures, callbacks and native methods, by name.
-keep class com.sun.jna.** { *; }
-keep class homing.** extends com.sun.jna.Structure { *; }
-keep class homing.** implements com.sun.jna.Callback { *; }
-keepclasseswithmembers class homing.** { native <methods>; }
-keepclassmembers enum homing.** { *; }
-keepattributes RuntimeVisibleAnnotations

# Android lacks these, or has them only from version 13, and both libraries ask before they use them.
-dontwarn java.awt.**
-dontwarn java.lang.ref.Cleaner*
