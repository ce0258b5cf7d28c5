// swift-tools-version: 6.0
// Run `../package ios` first, which adds the generated sources and the library.

import PackageDescription

#if os(Linux)
    let library = Target.systemLibrary(name: "HomingFFI", path: "HomingFFI")
#else
    let library = Target.binaryTarget(name: "HomingFFI", path: "HomingFFI.xcframework")
#endif

let package = Package(
    name: "Homing",
    platforms: [.iOS(.v15)],
    products: [.library(name: "Homing", targets: ["Homing"]), .library(name: "HomingSample", targets: ["HomingSample"])],
    targets: [
        library,
        .target(
            name: "Homing", dependencies: ["HomingFFI"], resources: [.copy("PrivacyInfo.xcprivacy")],
            linkerSettings: [
                .linkedFramework("Security", .when(platforms: [.iOS])),
                .linkedLibrary("homing_mobile", .when(platforms: [.linux])),
            ]),
        .target(name: "HomingSample", dependencies: ["Homing"]),
    ]
)
